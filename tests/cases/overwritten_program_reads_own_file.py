#!/usr/bin/env python3
"""A running program has opened its own file. Another mount overwrites that. Control: it does not.
Right outcome: the program reads its own bytes, through that descriptor and through a new one of /proc/self/exe."""

import os
import shutil
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

SCRIPT = """exec 3< /proc/$$/exe; echo started; read -r _; exec 4< /proc/$$/exe
read -r -N 4 -u 3 first; read -r -N 4 -u 4 second; echo "$first $second" """


def check_program(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "program" for index in range(2))
    shutil.copy(str(shutil.which("bash")), path)
    process = subprocess.Popen([path, "-c", SCRIPT], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout is not None
    process.stdout.readline()
    if not IS_CONTROL:
        other_path.write_bytes(b"new bytes")
    os.stat(f"/proc/{process.pid}/exe")
    output, _ = process.communicate(b"\n", timeout=30)
    return Result(output == b"\x7fELF \x7fELF\n", f"{output=}")


run_case(check_program, commands=["bash"])
