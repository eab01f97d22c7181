#!/usr/bin/env python3
"""Like overlapping_copy_restricts_public_file, but munich's copy starts later, and uses the directory that austin has created.
Control: munich opens it before the write. Right outcome: the file has mode 644, because its own site has opened the directory."""

from common import run_case
from overlapping_copy_restricts_public_file import check_mode

run_case(lambda work_directory: check_mode(work_directory, is_union=False))
