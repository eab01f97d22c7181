#!/usr/bin/env python3
"""Two sessions have unsaved writes on a mount with `write_order=session`, and one creates a marker. Right outcome:
another mount then sees the write of that session, and the marker has not saved the write of the other."""

import os
import subprocess
from pathlib import Path

from common import Cluster, Result, run_case


def check_sessions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2 --mount-options write_order=session")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    program = (
        "import os, sys; file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(file, b'x'); print(); input()"
    )
    with subprocess.Popen(
        ["python3", "-uc", program, first / "other"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as other:
        assert other.stdout is not None
        other.stdout.readline()
        own = os.open(first / "own", os.O_WRONLY | os.O_CREAT)
        os.write(own, b"x")
        (first / "marker").touch()
        sizes = [(second / name).stat().st_size for name in ("own", "other")]
        other.communicate(b"\n")
    return Result(sizes == [1, 0], f"the other mount saw the sizes {sizes}; expected [1, 0]")


run_case(check_sessions)
