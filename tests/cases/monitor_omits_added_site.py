#!/usr/bin/env python3
"""A monitor runs while haifa is added; its cluster file is updated, and the runbook asks for no restart of it. All of
haifa's nodes then fail. Control: the monitor starts after the import.
Right outcome: the monitor's verdict is not healthy."""

import json
import socket
import subprocess
import time
from http.client import HTTPConnection
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FOUNDING_SITES = "austin", "munich"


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
        """The port refuses connections until a node listens on it."""
        self.sockets.append(socket.socket())
        self.sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.sockets[-1].bind(("127.0.0.1", 0))
        return json.dumps(f"127.0.0.1:{self.sockets[-1].getsockname()[1]}")

    def format_site(self, site: str) -> str:
        addresses = self.addresses[site] = [self.reserve_address() for _ in range(6)]
        nodes = [
            f'{{name="{site}-{index}", address={addresses[index]}, data_address={addresses[index + 3]}}}'
            for index in range(3)
        ]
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
                command = [BINARY, "server", "--node", name, "--cluster", str(directory)]
                self.processes[name] = subprocess.Popen(command, stderr=log)


def start_monitor(cluster: Cluster) -> int:
    """Returns the port of the monitor."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = int(listener.getsockname()[1])
    command = [BINARY, "monitor", "--cluster", str(cluster.directory), "--listen", f"127.0.0.1:{port}"]
    subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(2)
    return port


def check_monitor(work_directory: Path) -> Result:
    cluster = Deployment(work_directory)
    for site in FOUNDING_SITES:
        cluster.start_site(site)
        cluster.run_admin("site create", site)
    cluster.sync_sites()
    earlier_port = None if IS_CONTROL else start_monitor(cluster)
    (work_directory / "haifa.toml").write_text(cluster.format_site("haifa"))
    cluster.run_admin("site add", work_directory / "haifa.toml")
    for site in *FOUNDING_SITES, "haifa":
        cluster.start_site(site)
    assert wait_until(lambda: cluster.get_status()["unimported_sites"] == ["haifa"], 30), "haifa did not start"
    cluster.run_admin("site import", "haifa", "--from", "austin")
    port = earlier_port or start_monitor(cluster)
    cluster.sync_sites()
    for index in range(3):
        cluster.processes[f"haifa-{index}"].kill()
    time.sleep(15)
    connection = HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request("GET", "/state.json")
    report = json.load(connection.getresponse())["report"]
    site_names = [site["name"] for site in report["sites"]]
    return Result(report["verdict"] != "healthy", f"the monitor shows {site_names} as {report['verdict']}")


run_case(check_monitor)
