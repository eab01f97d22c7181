#!/usr/bin/env python3
"""Like restored_shard_loses_last_second, but another mount saves the result, and makes no further change."""

from common import run_case
from restored_shard_ships_effect_without_cause import check_restored_shard

run_case(lambda work_directory: check_restored_shard(work_directory, is_alone=True, mount_count=2, is_mount_idle=True))
