# Plain reads and saves gave `ESTALE` after a remote write

Found by a model tester.

- **Symptom.** A reader failed beside an idle writer that had once written. An editor's write failed after a viewer's lock and read.
- **Cause.** Any earlier write without a lock kept a reader from moving the file. The viewer's pages counted as possible stores of the editor.
- **Fix.** A reader also moves such a writer, whose next edit moves the file back. That edit drops the pages first if no `O_RDWR` handle
  has used a mapping or the new version. Beside a writer with a mapping, both calls still fail: the kernel has one page cache for both versions.
- **Cost.** The moved writer's edit fails with `ESTALE` while another handle of its mount has a lock on the new version, or has edited it.
- **Test.** `tests/cases/reader_fails_beside_writer_after_remote_write.py`, `tests/cases/used_handle_fails_save_of_editor.py`.
