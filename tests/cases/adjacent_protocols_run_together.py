#!/usr/bin/env python3
"""Two sites run PANDOFS. Their nodes are restarted one at a time with PANDOFS_NEXT, which also speaks the next protocol version,
while the old mounts write. PANDOFS is the previous release, and PANDOFS_NEXT the present build.
Right outcome: no call fails, the sites exchange their writes after each restart, and a new mount works beside old nodes."""

import os
from pathlib import Path

from common import Cluster, MissingRequirementError, Result, run_case, run_command

NEXT_BINARY = os.environ.get("PANDOFS_NEXT", "")


def check_rolling_upgrade(work_directory: Path) -> Result:
    if not os.access(NEXT_BINARY, os.X_OK):
        raise MissingRequirementError("PANDOFS_NEXT does not name a binary with the next protocol version")
    cluster, new_mount = Cluster(work_directory, "--sites 2 --shards 2"), work_directory / "new"
    new_mount.mkdir()
    log_file = work_directory / "new.log"
    run_command(NEXT_BINARY, "mount", "--cluster", cluster.directory, "--site", "munich", "--log-file", log_file, new_mount)
    mounts, errors = [cluster.get_mount("austin"), cluster.get_mount("munich"), new_mount], []
    with (mounts[0] / "log").open("ab", buffering=0) as log:
        for node in sorted(cluster.get_node_pids()):
            cluster.run_admin("node ok-to-stop", node)
            cluster.stop_node(node)
            run_command(NEXT_BINARY, "dev", "node", "start", cluster.directory, node)
            if not os.path.samefile(f"/proc/{cluster.get_node_pids()[node]}/exe", NEXT_BINARY):
                errors.append(f"{node} does not run PANDOFS_NEXT")
            log.write(node.encode())
            os.fsync(log.fileno())
            contents = {f"{node}-{index}": os.urandom(100_000) for index in range(len(mounts))}
            for mount, (name, content) in zip(mounts, contents.items(), strict=True):
                (mount / name).write_bytes(content)
            cluster.sync_sites()
            errors += [f"{mount / name}" for mount in mounts for name in contents if (mount / name).read_bytes() != contents[name]]
    is_log_whole = (new_mount / "log").read_text() == "".join(sorted(cluster.get_node_pids()))
    return Result(not errors and is_log_whole, f"{errors=} {is_log_whole=}")


run_case(check_rolling_upgrade)
