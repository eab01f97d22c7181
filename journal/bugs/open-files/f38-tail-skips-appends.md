# `tail -f` skipped and repeated lines

Found by a model tester.

- **Symptom.** On a mount with an appender, `tail -f` printed fragments instead of another mount's lines.
- **Cause.** Readers saw unsaved appends at provisional offsets, which a rebase then changed.
- **Fix.** A read or `stat` of a file that is open for reading first commits its appends. Further appends wait meanwhile.
- **Cost.** Up to one commit for each such call.
- **Test.** `a_reader_sees_an_append_only_at_its_final_offset`, `tests/cases/tail_repeats_and_skips_appends.py`.
