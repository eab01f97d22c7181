"""Rewrites a file in place with versions of several sizes, and checks the reads that run beside that."""

import itertools
import os
import time
from collections.abc import Sequence
from pathlib import Path

from common import MIB, PROCESS_CONTEXT

PAGE_BYTES = 4096


class Rewrites:
    """Each version repeats one byte, which is never zero. Forked processes share the numbers of the versions."""

    def __init__(self, sizes: Sequence[int]) -> None:
        self.sizes = sizes
        self.started_version, self.saved_version = (PROCESS_CONTEXT.RawValue("l") for _ in range(2))

    def create_content(self, version: int) -> bytes:
        return bytes([1 + version % 255]) * self.sizes[version % len(self.sizes)]

    def rewrite_file(self, path: Path, delay: float) -> None:
        for version in itertools.count(1):
            self.started_version.value = version
            path.write_bytes(self.create_content(version))
            self.saved_version.value = version
            time.sleep(delay)

    def classify_read(self, descriptor: int) -> str:
        """Returns "whole", "overlapping" or a description of a wrong result.

        The candidates are the versions from the last one saved before the read to the last one started before its end.
        Each page must be from a candidate, and the read must end where a candidate ends. Only if a shorter one has
        truncated the file under the read may that end earlier, at a page boundary."""
        min_version = self.saved_version.value
        data = os.pread(descriptor, MIB, 0)
        candidates = [self.create_content(version) for version in range(min_version, self.started_version.value + 1)]
        if data in candidates:
            return "whole"
        for offset in range(0, len(data), PAGE_BYTES):
            if not any(content.startswith(data[offset : offset + PAGE_BYTES], offset) for content in candidates):
                return f"the page at {offset=} has {set(data[offset : offset + PAGE_BYTES])} after {min_version=}"
        sizes = [len(content) for content in candidates]
        if len(data) in sizes or len(data) % PAGE_BYTES == 0 and len(data) > min(sizes):
            return "overlapping"
        return f"{len(data)} bytes beside versions of {sizes=}"
