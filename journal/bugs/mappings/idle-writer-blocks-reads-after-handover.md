# After a handover, an idle `O_RDWR` handle makes its file unreadable for its mount (open)

Found by a model tester.

- **Symptom.** Once the site is no longer the fileset's writer, `cat` fails with `EROFS`, and a load from a mapping raises `SIGBUS`, until that handle is closed. No data is lost.
  0.4.0 fails only if a read-only handle was opened before the `O_RDWR` one.
- **Cause.** Any cached page can become dirty through that handle, so a fill needs the delegation, and the node refuses it.

| Option | Verdict |
|---|---|
| Fill the pages without the delegation | Not built. Nothing tells the mount when the fileset comes back, so a store would then succeed beside another mount's edits. |
| Fence the handle at the handover | Not built. Its own `pread` works today, and would fail. |
| Give later handles a node of their own | Left to try. The mount learns of the handover only from a refused fill, so the first read would still fail, unless the recall named its reason. |

`tests/cases/idle_writer_blocks_reads_after_handover.py` is expected to fail.
