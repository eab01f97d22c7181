# Plain reads and saves gave `ESTALE` after a remote write

Found by a model tester.

- **Symptom.** An editor's write failed after a viewer's lock and read. A reader fails beside an idle writer that has once written.
- **Cause.** The viewer's pages counted as possible stores of the editor. Any earlier write without a lock keeps a reader from moving the file.
- **Fix.** The editor's edit drops the pages first if no `O_RDWR` handle has used a mapping or the new version.
- **Still open.** The reader still fails. [Two attempts](../../readers-beside-writers.md#a-writer-in-the-middle-of-its-output) to move the writer too were undone.
- **Test.** `tests/cases/used_handle_fails_save_of_editor.py`. `reader_fails_beside_writer_after_remote_write.py` and `viewer_disturbs_write_only_job.py` fail.
