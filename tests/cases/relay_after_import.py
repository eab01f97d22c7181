#!/usr/bin/env python3
"""The link between austin and munich is down, and bengaluru relays over a link of 8 Mbit/s. The site haifa is added as
the runbook says, and is imported from austin while munich has a backlog of about 8 s. austin and bengaluru then write a file
each. Control: haifa is added, but is not imported.
Right outcome: a third site keeps relaying, so both files reach munich within 30 s."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FOUNDING_SITES = "austin", "munich", "bengaluru"
UNREACHABLE_PEERS = {"austin": "munich", "munich": "austin"}
LINK_BYTES_PER_SECOND = 1_000_000
BACKLOG_FILE_COUNT = 150
LINK_LOCK = threading.Lock()


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            with LINK_LOCK:
                time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def start_proxy(address: str) -> str:
    """Returns the address of a proxy to `address`. All proxies share LINK_BYTES_PER_SECOND. Both addresses are quoted."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", int(json.loads(address).split(":")[1])))
            except OSError:
                client.close()
                continue
            for pair in (client, server), (server, client):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return json.dumps(f"127.0.0.1:{listener.getsockname()[1]}")


class Deployment(Cluster):
    """A cluster made with `init`. The cluster file of a node gives closed ports for the site that it cannot reach."""

    def __init__(self, work_directory: Path) -> None:
        self.work_directory, self.directory = work_directory, work_directory / "authority"
        self.sockets: list[socket.socket] = []
        self.addresses: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        sites = "".join(f"[[sites]]\n{self.format_site(site)}" for site in FOUNDING_SITES)
        (work_directory / "founding.toml").write_text(f"format_version = 1\ndata_shard_count = 2\n{sites}")
        self.run_admin("init", work_directory / "founding.toml")

    def reserve_address(self) -> str:
        """The port refuses connections until a node listens on it."""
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
            text = (directory / "cluster.toml").read_text()
            for address in self.addresses.get(UNREACHABLE_PEERS.get(site, ""), []):
                text = text.replace(address, self.reserve_address())
            for address in self.addresses["munich"] if site == "bengaluru" else []:
                text = text.replace(address, start_proxy(address))
            (directory / "cluster.toml").write_text(text)
            with open(directory / "log", "a") as log:
                self.processes[name] = subprocess.Popen([BINARY, "server", "--node", name, "--cluster", directory], stderr=log)

    def mount_site(self, site: str) -> Path:
        path = self.work_directory / f"mount-{site}"
        path.mkdir()
        self.run_admin("mount", "--site", site, "--log-file", self.work_directory / "mount.log", path)
        return path


def check_relay(work_directory: Path) -> Result:
    cluster = Deployment(work_directory)
    for site in FOUNDING_SITES:
        cluster.start_site(site)
        cluster.run_admin("site create", site)
    cluster.sync_sites()
    austin, munich, bengaluru = map(cluster.mount_site, FOUNDING_SITES)
    (work_directory / "haifa.toml").write_text(cluster.format_site("haifa"))
    cluster.run_admin("site add", work_directory / "haifa.toml")
    for site in *FOUNDING_SITES, "haifa":
        cluster.start_site(site)
    assert wait_until(lambda: cluster.get_status()["unimported_sites"] == ["haifa"], 30), "haifa did not start"
    (austin / "before").write_text("before")
    assert wait_until((munich / "before").exists, 30), "no site relays before the import"
    (austin / "backlog").mkdir()
    assert wait_until((munich / "backlog").exists, 30), "the directory did not reach munich"
    for index in range(BACKLOG_FILE_COUNT):
        (austin / "backlog" / str(index)).touch()
        os.setxattr(austin / "backlog" / str(index), "user.data", os.urandom(60_000))
    assert len(os.listdir(munich / "backlog")) < BACKLOG_FILE_COUNT, "munich has no backlog"
    if not IS_CONTROL:
        cluster.run_admin("site import", "haifa", "--from", "austin")
    time.sleep(2)
    (austin / "from-austin").write_text("after")
    assert wait_until((bengaluru / "from-austin").exists, 30), "the file did not reach bengaluru"
    (bengaluru / "from-bengaluru").write_text("after")
    has_arrived = wait_until(lambda: (munich / "from-austin").exists() and (munich / "from-bengaluru").exists(), 45)
    names = sorted(path.name for path in munich.iterdir())
    problems = [f"{problem['description']}: {problem['action']}" for problem in cluster.get_status()["problems"]]
    return Result(has_arrived, f"munich lists {names}; status: {problems[:1]}")


run_case(check_relay)
