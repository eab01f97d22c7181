#!/usr/bin/env python3
"""Like founders_with_first_cluster_file, but two of the founding nodes have the current cluster file."""

from common import run_case
from founders_with_first_cluster_file import check_founding_nodes

run_case(lambda work_directory: check_founding_nodes(work_directory, outdated_count=1))
