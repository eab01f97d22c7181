# A handover passed an unfinished retirement

Found by a model tester.

- **Symptom.** The new writer lacked the data of the last file of the lost writer, which a third site held.
- **Cause.** The command waited only for the sites that were not retired.
- **Fix.** It waits for the final cuts of the retired ones too, as `sync` does.
- **Cost.** None.
- **Test.** `tests/cases/handover_passes_unfinished_retirement.py`.
