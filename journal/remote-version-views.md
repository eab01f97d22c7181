# Which version a writer edits after a remote write

The handles of a file on one mount share a page cache. A lock or a reader must show another site's version, while an editor beside
it still relies on the old one. Three rules for who may move whom each failed: at the time of the lock, an idle SQLite connection and an
editor look alike, because both have read without a lock. They differ only in their next call, so the decision now waits for that.

**Invariant.** An edit at an offset is applied only to a line of versions that its handle has seen, and replaces only such a version.

| The handle, since the move | Its edit |
|---|---|
| Has read under a lock, or is ordered by one | Replaces the new version |
| Has appended, asked for the size, stored to a mapping, or read without a lock | Goes to the new version. If it removes bytes, that version stays as a conflict copy |
| Has not been used | Returns the file to the handle's former base, as if nothing had moved. The other writers remember their base in turn |

A lock orders an edit unless the base is another site's and the handle's last access was without a lock. If not both hold, any read counts
like one under a lock. `fstat` names no handle, so it counts only for an edit by the same process at exactly the new size.

A return is a move like any other, so it is refused (`EIO`) while another writer holds a lock, has last written without one, or
may have mapped the file. [An earlier return](bug-f40-idle-writer-freezes-readers.md) had no such condition, and split transactions.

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
