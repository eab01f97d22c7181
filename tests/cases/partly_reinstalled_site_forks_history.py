#!/usr/bin/env python3
"""Like emptied_site_forks_history, but two machines of austin also lose the record of their first start."""

from common import run_case
from emptied_site_forks_history import check_history

run_case(lambda work_directory: check_history(work_directory, reinstalled_count=2))
