# One unreadable sector of a recent chunk prevents the start of a node

Found by a model tester.

- **Symptom.** After a crash, one sector of a record that followed the last checkpoint gave `EIO`. The node exited with
  `cannot start the data plane: Input/output error`, which names no file. It starts if that sector reads as zeros. The runbook's remedy is to empty
  the node, which discards its intact replicas too.
- **Cause.** `Segments::recover_records` skips a record only after `InvalidData` or `UnexpectedEof`, while a running node treats any read error as corruption.
  By reading, `find_record_header` and `check_format_version` fail likewise. A rebuild of the index reads every segment, and gave the same exit in a run with random read errors.
- **Open.** No fix has been tried. Recovery could continue at the next readable sector, since the peers send a starting node what it lacks.
- **Test.** `tests/cases/unreadable_sector_prevents_start.py`.
