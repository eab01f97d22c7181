#!/usr/bin/env python3
"""haifa is added as the runbook says. Two `site import haifa` commands start at once, 200 ms from haifa, while a user at
austin renames files. Control: the second command starts when the first has ended.
Right outcome: once an import has succeeded and `sync` has returned, `fsck` finds no violation and equal digests."""

import contextlib
import json
import os
import queue
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FOUNDING_SITES = "austin", "munich"
ONE_WAY_DELAY_SECONDS = 0.1
FILE_COUNT = 50


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    packets: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def send_packets() -> None:
        with contextlib.suppress(OSError):
            while (packet := packets.get())[1]:
                time.sleep(max(0, packet[0] - time.monotonic()))
                destination.sendall(packet[1])
            destination.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send_packets, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            packets.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, data))
    packets.put((0, b""))


def start_proxy(address: str) -> str:
    """Returns the address of a proxy to `address` that adds ONE_WAY_DELAY_SECONDS. Both addresses are quoted."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", int(json.loads(address).split(":")[1])))
            for pair in (client, server), (server, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return json.dumps(f"127.0.0.1:{listener.getsockname()[1]}")


class Deployment(Cluster):
    """A cluster made with `init`."""

    def __init__(self, work_directory: Path) -> None:
        self.work_directory, self.directory = work_directory, work_directory / "authority"
        self.sockets: list[socket.socket] = []
        self.addresses: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        sites = "".join(f"[[sites]]\n{self.format_site(site)}" for site in FOUNDING_SITES)
        (work_directory / "founding.toml").write_text(f"format_version = 1\ndata_shard_count = 2\n{sites}")
        self.run_admin("init", work_directory / "founding.toml")

    def reserve_address(self) -> str:
        self.sockets.append(socket.socket())
        self.sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.sockets[-1].bind(("127.0.0.1", 0))
        return json.dumps(f"127.0.0.1:{self.sockets[-1].getsockname()[1]}")

    def format_site(self, site: str) -> str:
        addresses = self.addresses[site] = [self.reserve_address() for _ in range(6)]
        nodes = [f'{{name="{site}-{index}", address={addresses[index]}, data_address={addresses[index + 3]}}}' for index in range(3)]
        return f'name = "{site}"\nnodes = [{", ".join(nodes)}]\n'

    def start_site(self, site: str) -> None:
        """Starts or restarts the nodes of `site` with the current cluster file, one at a time."""
        for name in (f"{site}-{index}" for index in range(3)):
            if name in self.processes:
                self.run_admin("node ok-to-stop", name)
                self.processes[name].terminate()
                self.processes[name].wait()
            directory = self.work_directory / name
            self.run_admin("certificate export", "--to", directory, f"node-{name}")
            with open(directory / "log", "a") as log:
                self.processes[name] = subprocess.Popen([BINARY, "server", "--node", name, "--cluster", directory], stderr=log)

    def mount_site(self, site: str) -> Path:
        path = self.work_directory / f"mount-{site}"
        path.mkdir()
        self.run_admin("mount", "--site", site, "--log-file", self.work_directory / "mount.log", path)
        return path

    def create_distant_directory(self, site: str) -> Path:
        """Returns an administrator's cluster directory that reaches `site` through proxies."""
        directory = Path(shutil.copytree(self.directory, self.work_directory / "administrator"))
        text = (directory / "cluster.toml").read_text()
        for address in self.addresses[site]:
            text = text.replace(address, start_proxy(address))
        (directory / "cluster.toml").write_text(text)
        return directory


def rename_files(directory: Path, stop_event: threading.Event) -> None:
    index = 0
    while not stop_event.is_set():
        (directory / str(index)).rename(directory / str(index + FILE_COUNT))
        index += 1


def check_imports(work_directory: Path) -> Result:
    cluster = Deployment(work_directory)
    for site in FOUNDING_SITES:
        cluster.start_site(site)
        cluster.run_admin("site create", site)
    cluster.sync_sites()
    austin = cluster.mount_site("austin")
    for index in range(FILE_COUNT):
        (austin / str(index)).write_text(str(index))
    (work_directory / "haifa.toml").write_text(cluster.format_site("haifa"))
    cluster.run_admin("site add", work_directory / "haifa.toml")
    for site in *FOUNDING_SITES, "haifa":
        cluster.start_site(site)
    assert wait_until(lambda: cluster.get_status()["unimported_sites"] == ["haifa"], 30), "haifa did not start"
    command = [BINARY, "site", "import", "--cluster", str(cluster.create_distant_directory("haifa")), "haifa", "--from"]
    stop_event = threading.Event()
    writer = threading.Thread(target=rename_files, args=(austin, stop_event))
    writer.start()
    imports = []
    for source in FOUNDING_SITES:
        imports.append(subprocess.Popen([*command, source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        if IS_CONTROL:
            imports[-1].wait()
    outputs = [process.communicate()[0].strip()[-120:] for process in imports]
    stop_event.set()
    writer.join()
    if all(process.returncode != 0 for process in imports):
        cluster.run_admin("site import", "haifa", "--from", "austin")
    is_synced = cluster.sync_sites(30, check=False)
    fsck = cluster.run_admin("fsck", check=False)
    names = set(os.listdir(cluster.mount_site("haifa")))
    return Result(
        is_synced and fsck.returncode == 0 and names == set(os.listdir(austin)),
        f"imports printed {outputs}; is_synced={is_synced}; haifa lists {len(names)} names, expected {FILE_COUNT}; "
        f"status: {cluster.get_status()['summary']}; fsck: {fsck.stdout[:700]}",
    )


run_case(check_imports)
