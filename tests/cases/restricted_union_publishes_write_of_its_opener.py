#!/usr/bin/env python3
"""Both sites have created `out` with mode 700. austin opens the union, but munich's racing write restricts it to mode 700 again. austin then
writes confidential text there, while munich opens it. Control: austin has run `chmod 700` before that.
Right outcome: another user cannot read the text, because it was written in a private directory, and munich's chmod had not merged it."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OTHER_UID = 1002


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "out" for site in ("austin", "munich"))

    def merge_sites() -> None:
        cluster.run_dev("heal")
        cluster.sync_sites()
        cluster.sync_sites()

    cluster.run_dev("partition", "austin")
    austin.mkdir(0o700)
    munich.mkdir(0o700)
    merge_sites()
    cluster.run_dev("partition", "austin")
    austin.chmod(0o755)
    (munich / "file").write_text("public")
    merge_sites()
    if IS_CONTROL:
        austin.chmod(0o700)
        cluster.sync_sites()
    assert austin.stat().st_mode & 0o777 == 0o700
    cluster.run_dev("partition", "austin")
    (austin / "notes").write_text("confidential")
    munich.chmod(0o755)
    merge_sites()
    output = run_as_user(OTHER_UID, "cat", munich / "notes", check=False).stdout
    return Result("confidential" not in output, f"cat: {output}")


run_case(check_privacy, needs_root=True)
