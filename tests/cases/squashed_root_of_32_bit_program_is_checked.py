#!/usr/bin/env python3
"""On a mount with --squash-root, root runs a 32-bit program (i386-call.c) that makes calls which the kernel decides alone.
Control: uid 65534, to which root is squashed, runs it. Right outcome: the mode of each file decides, and `stat` always succeeds."""

import errno
import os
import platform
import stat
from pathlib import Path

from common import IS_CONTROL, Cluster, MissingRequirementError, Result, run_as_user, run_case, run_command

PATH_CALLS = ["access", "faccessat", "faccessat2", "watch", "stat"]
CALLS = {stat.S_IFREG: PATH_CALLS, stat.S_IFDIR: PATH_CALLS, stat.S_IFIFO: [*PATH_CALLS, "open", "openat"]}
CALLS[stat.S_IFSOCK] = [*PATH_CALLS, "connect", "socketcall"]


def build_program(program: Path) -> None:
    if platform.machine() != "x86_64":
        raise MissingRequirementError("the case needs x86-64")
    include_options = ["-I/usr/include/x86_64-linux-gnu", "-ffreestanding", "-fno-stack-protector", "-fno-pie"]
    run_command("gcc", "-m32", "-nostdlib", "-static", *include_options, "-o", program, Path(__file__).with_name("i386-call.c"))
    try:
        run_command(program, "stat", "/")
    except OSError as error:
        raise MissingRequirementError("the case needs a kernel that runs i386 programs") from error


def check_calls(work_directory: Path) -> Result:
    program, mount = work_directory / "i386-call", work_directory / "squashed"
    build_program(program)
    cluster, wrong_results = Cluster(work_directory, "--sites 1 --shards 2"), []
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)
    for kind, names in CALLS.items():
        for mode in 0o700, 0o777:
            path = cluster.get_mount("austin") / f"{kind | mode:o}"
            path.mkdir() if kind == stat.S_IFDIR else os.mknod(path, kind)
            os.chown(path, 1000, 1000)
            path.chmod(mode)
            for name in names:
                status = run_as_user(65534 if IS_CONTROL else 0, program, name, mount / path.name, check=False).returncode
                permitted_status = errno.ECONNREFUSED if name in ("connect", "socketcall") else 0
                if status != (errno.EACCES if mode == 0o700 and name != "stat" else permitted_status):
                    wrong_results.append(f"{name} with st_mode {path.name} gave errno {status}")
    return Result(not wrong_results, f"{wrong_results=}")


run_case(check_calls, commands=["gcc"], needs_root=True)
