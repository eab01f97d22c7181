# Which version a writer edits after a remote write

This is the design of release 0.3.0. [The present one](open-file-library.md#outdated-handles) keeps its outcomes with fewer rules.

The handles of a file on one mount share a page cache. A lock or a reader must show another site's version, while an editor beside
it still relies on the old one. Three rules for who may move whom each failed: at the time of the lock, an idle SQLite connection and an
editor look alike, because both have read without a lock. They differ only in their next call, so the decision now waits for that.

**Invariant.** An edit removes bytes of a remote version only if its handle has not used the file without a lock since it was opened or last
read under one, or has read that version. It goes to the former version only if its process can know nothing of the move, and no other handle relies on the new one.

| The handle, since the move | Its edit |
|---|---|
| Has read under a lock, or has not used the file without one since its last such read | Replaces the new version |
| Holds a lock, has appended, read or stored to a mapping, or its process has called `stat` | Goes to the new version, as on a local disk. If it removes bytes of that, it stays as a conflict copy |
| None of these | Returns the file to the handle's former base, as if nothing had moved |

A return is refused (`EIO`) while the mount has a lock on the file, or another open writer has edited the new version, has read it
without a lock, or may have mapped it. [An earlier return](bugs/open-files/f40-idle-writer-freezes-readers.md) had no such condition, and split transactions.

| Other option | Why not |
|---|---|
| Never move a writer, as in 0.2.0 | Two lock holders of one site fork, and a lock shows stale bytes |
| Give the editor a private state | It would not read its own writes: FUSE cannot move a handle to another page cache |
| Write mappings back before a return | The kernel keeps the page of the running write locked |

The first version saved a refused write anyway. The kernel had copied it into a page that a mapping had dirtied.
It also let a read of one byte or a page fault count as having seen the new version, which the next save then dropped
(`moved_editor_drops_remote_version.py`), and took a write at offset 0 of an emptied file for an append.

`moved_writer_keeps_its_version.py` checks 270 combinations of writer, remote change, viewer and edit.
`moved_writer_disturbs_lock_holder.py` checks the refusals.

A model tester then found two regressions and a gap, from which the rules above follow. A lock holder that had learned the new
version by `fstat`, a mapping or a second descriptor was returned to the old one (`lock_holder_edit_returns_to_old_version.py`). A return
took read-only lock holders and newer editors along (`return_moves_other_handles_back.py`). A local append made the base count as
read (`append_lets_editor_drop_remote_version.py`). A shared `fcntl` lock counted for only one handle of its process
(`shared_sqlite_lock_leaves_conflict_copy.py`). The mount cannot see a read of cached pages through a mapping or `sendfile`,
so such a lock holder can leave a needless conflict copy.
