#!/usr/bin/env python3
"""Like founders_and_mount_with_first_cluster_file, but the machines of the founding nodes have kept their directory `started`."""

from common import run_case
from founders_with_first_cluster_file import check_founding_nodes

run_case(lambda work_directory: check_founding_nodes(work_directory, is_mount_outdated=True, keeps_records=True))
