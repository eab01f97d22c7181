#!/usr/bin/env python3
"""Munich deletes three files that are open for writing at austin.

- `mode` and `mtime` are open on two mounts. The first mount saves, which revives them. The second then calls `fchmod` or
  `futimens` on its descriptor.
- `xattr` is open on one mount, which calls `write`, `fsetxattr` and `close`.

Control: munich deletes nothing. Right outcome: each file has the attribute whose change succeeded."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_attributes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, other_austin, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")

    def open_and_delete(name: str, mounts: list[Path]) -> list[int]:
        (austin / name).write_text("old\n")
        cluster.sync_sites()
        descriptors = [os.open(mount / name, os.O_WRONLY | os.O_APPEND) for mount in mounts]
        if not IS_CONTROL:
            (munich / name).unlink()
        cluster.sync_sites()
        os.write(descriptors[0], b"new\n")
        return descriptors

    first, second = open_and_delete("mode", [austin, other_austin])
    os.close(first)
    os.fchmod(second, 0o600)
    os.close(second)

    first, second = open_and_delete("mtime", [austin, other_austin])
    os.close(first)
    os.utime(second, (5, 5))
    os.close(second)

    (first,) = open_and_delete("xattr", [austin])
    os.setxattr(first, "user.checksum", b"1")
    os.close(first)

    cluster.sync_sites()
    mode, mtime = (munich / "mode").stat().st_mode & 0o7777, (munich / "mtime").stat().st_mtime
    xattrs = os.listxattr(munich / "xattr")
    return Result((mode, mtime, xattrs) == (0o600, 5, ["user.checksum"]), f"mode={mode:o} mtime={mtime:.0f} xattrs={xattrs}")


run_case(check_attributes)
