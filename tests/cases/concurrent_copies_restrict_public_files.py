#!/usr/bin/env python3
"""austin is cut off. austin and munich copy different public trees to one name with `cp -a` and `tar`, which create a directory with mode 700
and open it at its end. munich then writes further files there, which austin merges in later cuts. Control: austin copies nothing.
Right outcome: all files keep mode 644, because each site has itself opened what it has written."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

COPY_SCRIPT = "cp -a {source}/tar cp; tar -C {source} -c tar | tar -xp"


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    munich = cluster.get_mount("munich")
    cluster.run_dev("partition", "austin")
    for site in ["munich"] if IS_CONTROL else ["austin", "munich"]:
        source = work_directory / f"source-{site}"
        (source / "tar/nested").mkdir(parents=True)
        (source / "tar/nested" / f"copied-{site}").write_text("public")
        run_command("sh", "-ec", COPY_SCRIPT.format(source=source), cwd=cluster.get_mount(site))
    for index in range(3):
        run_command(BINARY, "sync", munich, "--to", "bengaluru")
        for name in "cp", "tar":
            (munich / name / "nested" / f"later-{index}").write_text("public")
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    files = sorted(munich.glob("*/nested/*"))
    restricted = [str(path.relative_to(munich)) for path in files if path.stat().st_mode & 0o777 != 0o644]
    return Result(len(files) >= 8 and not restricted, f"file_count={len(files)}, {restricted=}")


run_case(check_modes)
