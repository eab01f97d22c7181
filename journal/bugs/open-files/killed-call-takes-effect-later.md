# The call of a killed process took effect after its exit

Found by a model tester, who also suspected the variant in `close`.

- **Symptom.** A job was killed in `open(O_TRUNC)` or `write`, and reaped. Its rerun saved the file. The truncation or the write
  then landed on that save. So did the earlier writes of a killed process whose `close` waited for another site's data.
- **Cause.** The mount answered a fatal signal with `EINTR`, and let the whole request run on.
- **Fix.** A request has a `Cancellation`, which each edit and each new mutation checks. Either the cancellation comes first, and
  the request has no effect, or the effect does, and the reply waits for its outcome. The request is not dropped, because it can be
  committing other edits. The `close` of a killed process waits for up to 15 s. If its edits are then unsaved, and the file has no
  other writer, the release of the handle [discards them](killed-writer-fences-readers.md).
- **Cost.** In an outage a killed process exits only after the timeout of its call. One that is killed in a `truncate` that shortens
  a file, or in a write to a set-id file, waits for the data of that file.
- **Tests.** `killed_open_truncates_later_save`, `killed_writer_overwrites_later_save` and `killed_close_overwrites_later_save` in
  `tests/cases`; `client/tests/cluster/cancellation.rs`.
