#!/usr/bin/env python3
"""Like restored_site_adopts_later_map, but austin has three nodes, and all replicas have moved to three added ones."""

from common import run_case
from restored_site_adopts_later_map import check_restore

run_case(lambda work_directory: check_restore(work_directory, node_count=3, are_nodes_replaced=True))
