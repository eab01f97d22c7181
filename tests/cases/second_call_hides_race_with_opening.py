#!/usr/bin/env python3
"""In a partition, austin writes `private/d/s/f`. munich opens a directory above it, and then makes a second call, which is a move or
another opening. Control: munich makes only the first call.
Right outcome: no other user can read austin's write at any site."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OTHER_UID = 1002
CALL_PAIRS = (
    ("chmod 755 private", "mv private/d public/d"),
    ("mv private/d public/d", "chmod 755 private"),
    ("mv private/d public/d", "mv public/d/s public/s"),
    ("mv private/d public/d", "mv public/d/s/f public/f"),
)


def check_exposure(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 4")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for index in range(len(CALL_PAIRS)):
        script = f"mkdir {index}; cd {index}; mkdir -m 700 private; mkdir -p public private/d/s; echo old > private/d/s/f"
        run_command("sh", "-ec", script, cwd=austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin", "munich")
    for index, calls in enumerate(CALL_PAIRS):
        (austin / f"{index}/private/d/s/f").write_text("confidential\n")
        run_command("sh", "-ec", "; ".join(calls[:1] if IS_CONTROL else calls), cwd=munich / str(index))
    cluster.run_dev("heal")
    cluster.sync_sites()
    searches = [run_as_user(OTHER_UID, "grep", "-rls", "confidential", check=False, cwd=mount) for mount in (austin, munich)]
    exposed_paths = [sorted(search.stdout.split()) for search in searches]
    return Result(not any(exposed_paths), f"{exposed_paths=}")


run_case(check_exposure, needs_root=True)
