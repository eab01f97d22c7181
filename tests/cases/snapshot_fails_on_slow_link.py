#!/usr/bin/env python3
"""austin holds 4,000 files of 4,000 bytes. An administrator behind a link of 10 Mbit/s, twice the documented
minimum, runs `fsck`. `site import` reads its snapshot by the same calls. Control: the link has 200 Mbit/s.
Right outcome: `fsck` succeeds; the 16 MB take 14 s on that link."""

import asyncio
import contextlib
import functools
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

LINK_MBIT = 200 if IS_CONTROL else 10
DIRECTORY_COUNT, FILES_PER_DIRECTORY, FILE_BYTES = 200, 20, 4000


class RateLimitedProxy:
    """A TCP proxy whose connections share LINK_MBIT in each direction."""

    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.idle_times = [0.0, 0.0]
        self.transfers: list[asyncio.Future[tuple[None, None]]] = []

    def add_listener(self, target_port: int) -> int:
        """Returns the port that forwards to `target_port`."""
        handler = functools.partial(self.serve_connection, target_port)
        server = self.loop.run_until_complete(asyncio.start_server(handler, "127.0.0.1", 0))
        return int(server.sockets[0].getsockname()[1])

    async def serve_connection(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        copies = self.copy_stream(reader, node_writer, 0), self.copy_stream(node_reader, writer, 1)
        self.transfers.append(asyncio.gather(*copies))
        await self.transfers[-1]

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: int) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(32768):
                start = max(self.idle_times[direction], time.monotonic())
                self.idle_times[direction] = start + len(data) * 8 / (LINK_MBIT * 1e6)
                await asyncio.sleep(self.idle_times[direction] - time.monotonic())
                writer.write(data)
                await writer.drain()
        writer.close()


def fill_directory(directory: Path) -> None:
    directory.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        (directory / f"file-{index}").write_bytes(os.urandom(FILE_BYTES))


def check_fsck(work_directory: Path) -> Result:
    cluster, remote_directory = Cluster(work_directory, "--sites 1"), work_directory / "remote"
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill_directory, [cluster.get_mount("austin") / str(index) for index in range(DIRECTORY_COUNT)]))
    cluster.run_admin("certificate export", "--to", remote_directory, "administrator")
    proxy, cluster_file = RateLimitedProxy(), remote_directory / "cluster.toml"
    port_pattern = re.compile(r'(?<=address = "127\.0\.0\.1:)\d+')
    text = port_pattern.sub(lambda match: str(proxy.add_listener(int(match[0]))), cluster_file.read_text())
    assert text != cluster_file.read_text(), "the cluster file has no loopback address"
    cluster_file.write_text(text)
    threading.Thread(target=proxy.loop.run_forever, daemon=True).start()
    start = time.monotonic()
    check = run_command(BINARY, "fsck", "--cluster", remote_directory, timeout=70, check=False)
    return Result(
        check.returncode == 0,
        f"fsck: status={check.returncode} after {time.monotonic() - start:.0f} s: {check.stdout[-250:]}",
    )


run_case(check_fsck)
