#!/usr/bin/env python3
"""An editor on one mount writes `source`, and keeps it open. A second mount runs `make`, which copies it to `output`. The
editor closes, and the second mount runs `make` again. Control: a local directory. Right outcome: `output` has the edit."""

import time
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, run_command, start_cluster_or_control


def check_output(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    (first / "Makefile").write_text("output: source\n\tcp source output\n")
    (first / "source").write_text("old\n")
    barrier = PROCESS_CONTEXT.Barrier(2, timeout=30)

    def edit_source() -> None:
        with open(first / "source", "wb", buffering=0) as source:
            source.write(b"new\n")
            barrier.wait()
            barrier.wait()

    editor = PROCESS_CONTEXT.Process(target=edit_source)
    editor.start()
    barrier.wait()
    time.sleep(0.1)
    run_command("make", "-C", second)
    barrier.wait()
    editor.join()
    run_command("make", "-C", second)
    output = (second / "output").read_text()
    return Result(output == "new\n", f"output={output!r}")


run_case(check_output, commands=["make"])
