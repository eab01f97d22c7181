#!/usr/bin/env python3
"""Like restored_shard_loses_write_of_idle_mount, but the mount that has saved the result is unmounted at once."""

from common import run_case
from restored_shard_ships_effect_without_cause import check_restored_shard

run_case(lambda work_directory: check_restored_shard(work_directory, is_alone=True, mount_count=2, is_mount_idle=True, is_mount_ended=True))
