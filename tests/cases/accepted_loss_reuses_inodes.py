#!/usr/bin/env python3
"""Like accepted_loss_leaves_invalid_tree. Right outcome: new directories are empty, and accept files."""

from accepted_loss_leaves_invalid_tree import check_tree
from common import run_case

run_case(lambda work_directory: check_tree(work_directory, needs_valid_tree=False))
