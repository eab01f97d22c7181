#!/usr/bin/env python3
"""Like restored_shard_ships_effect_without_cause, but the marker's shard starts only after the result's has stopped. So the
result leaves no trace on another shard, as if it were saved in the last second before the restore."""

from common import run_case
from restored_shard_ships_effect_without_cause import check_restored_shard

run_case(lambda work_directory: check_restored_shard(work_directory, is_alone=True))
