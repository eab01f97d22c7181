#!/usr/bin/env python3
"""bengaluru is cut off and writes `f`. austin writes `f`, and munich receives that version. austin is then cut off and renames
`f` to `kept`, while munich deletes `f`. bengaluru receives the delete, and writes its revived file again. Then austin returns.
Control: bengaluru does not write again.
Right outcome: the version that austin has renamed is still in some file."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    (austin / "f").write_text("initial")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    (bengaluru / "f").write_text("bengaluru")
    (austin / "f").write_text("austin")
    run_command(BINARY, "sync", austin, "--to", "munich")
    cluster.run_dev("partition", "austin")
    (austin / "f").rename(austin / "kept")
    (munich / "f").unlink()
    run_command(BINARY, "sync", munich, "--to", "bengaluru")
    if not IS_CONTROL:
        (bengaluru / "f").write_text("bengaluru again")
    cluster.run_dev("heal")
    cluster.sync_sites()
    contents = {path.name: path.read_text() for path in austin.iterdir()}
    return Result("austin" in contents.values(), f"{contents=}")


run_case(check_versions)
