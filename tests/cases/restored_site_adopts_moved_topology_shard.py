#!/usr/bin/env python3
"""Like restored_site_adopts_map_of_added_node, but two replicas of the topology shard have moved since the backup."""

from common import run_case
from restored_site_adopts_map_of_added_node import check_restore

run_case(lambda work_directory: check_restore(work_directory, drained_indexes=(0, 1)))
