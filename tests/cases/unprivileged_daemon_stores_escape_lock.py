#!/usr/bin/env python3
"""A program of root maps `ledger`, reads it, and becomes a daemon by `fork`, `setsid` and `setuid`. The daemon locks `lock`, and stores to the
inherited mapping. Its mount is paused until another mount has the lock. Control: the daemon omits `setsid`.
Right outcome: `ledger` does not change under that lock, and a conflict copy has the stores."""

from functools import partial

from common import run_case
from mapping_daemons import check_ledger_after_loss
from unsavable_files import OTHER_UID

run_case(partial(check_ledger_after_loss, uid=OTHER_UID), needs_root=True)
