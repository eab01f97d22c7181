#!/usr/bin/env python3
"""A program maps `ledger`, reads it, and becomes a daemon by `fork` and `setsid`. The daemon locks `lock`, and stores to the inherited mapping.
Its mount is paused until another mount has the lock. Control: the daemon omits `setsid`.
Right outcome: `ledger` does not change under that lock, and a conflict copy has the stores."""

from common import run_case
from mapping_daemons import check_ledger_after_loss

run_case(check_ledger_after_loss)
