#!/usr/bin/env python3
"""One mount. Each write to the nodes' logs takes 4 s. A process truncates a file to half of its size, and another meanwhile reads
it without cached pages. Control: each write takes 1 s. Right outcome: the read returns no zero byte, which nobody has written."""

import os
import threading
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_case, start_cluster_with_disk_faults

FILE_BYTES = 65_536
DELAY_MS = 1000 if IS_CONTROL else 4000


def check_read(work_directory: Path) -> Result:
    path = start_cluster_with_disk_faults(work_directory, "--sites 1 --shards 2").get_mount("austin") / "file"
    path.write_bytes(b"x" * FILE_BYTES)
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
    os.pread(reader, FILE_BYTES, 0)
    os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED)
    (work_directory / "delay_ms").write_text(str(DELAY_MS))
    truncator = threading.Thread(target=os.ftruncate, args=(writer, FILE_BYTES // 2))
    truncator.start()
    time.sleep(0.5)
    data = os.pread(reader, FILE_BYTES, 0)
    (work_directory / "delay_ms").unlink()
    truncator.join()
    assert (work_directory / "injected").exists()
    return Result(0 not in data, f"the read returned {len(data)} bytes, of which {data.count(0)} are zero")


run_case(check_read)
