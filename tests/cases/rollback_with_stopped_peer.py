#!/usr/bin/env python3
"""Like rollback_with_stale_peer, but the peer is stopped by SIGTERM while austin-0 is down for the copy."""

from common import run_case
from rollback_with_stale_peer import check_rollback

run_case(lambda work_directory: check_rollback(work_directory, is_stopped=True))
