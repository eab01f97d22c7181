#!/usr/bin/env python3
"""The calls of two overlapping `cp -a`. Both sites have created `out` with mode 700, and the two have united. austin ends its copy and opens `out`,
while munich writes a file. munich opens `out` after austin has merged that write. Control: munich opens it before the write.
Right outcome: the file has mode 644, because its own site has opened the directory."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_mode(work_directory: Path, is_union: bool = True) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "out" for site in ("austin", "munich"))
    cluster.run_dev("partition", "austin")
    austin.mkdir(0o700)
    if is_union:
        munich.mkdir(0o700)
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    austin.chmod(0o755)
    if IS_CONTROL:
        munich.chmod(0o755)
    (munich / "file").write_text("public")
    cluster.run_dev("heal")
    cluster.sync_sites()
    munich.chmod(0o755)
    cluster.sync_sites()
    mode = (munich / "file").stat().st_mode & 0o777
    return Result(mode == 0o644, f"mode={mode:o}")


if __name__ == "__main__":
    run_case(check_mode)
