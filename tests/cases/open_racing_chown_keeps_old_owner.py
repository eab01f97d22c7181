#!/usr/bin/env python3
"""A mount opens a file while another mount changes its owner. After that chown has returned, the new owner calls fchmod.
Control: the open precedes the chown by 20 ms. Right outcome: fchmod succeeds."""

import os
import random
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 400


def change_owner_on_request(path: Path, connection: Connection) -> None:
    while True:
        uid = connection.recv()
        time.sleep(0.02 if IS_CONTROL else 0.0005)
        os.chown(path, uid, -1)
        connection.send(None)


def check_owner(work_directory: Path) -> Result:
    cluster, failure_count = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), 0
    path, other_path = (cluster.get_mount("austin", index) / "file" for index in range(2))
    other_path.write_bytes(b"x")
    connection, other_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=change_owner_on_request, args=(other_path, other_connection)).start()
    for uid in range(1000, 1000 + ROUND_COUNT):
        descriptor = os.open(path, os.O_RDONLY) if IS_CONTROL else None
        connection.send(uid)
        time.sleep(random.uniform(0, 0.001))
        descriptor = descriptor or os.open(path, os.O_RDONLY)
        connection.recv()
        os.seteuid(uid)
        try:
            os.fchmod(descriptor, 0o644)
        except PermissionError:
            failure_count += 1
        os.seteuid(0)
        os.close(descriptor)
    return Result(not failure_count, f"{failure_count} of {ROUND_COUNT} fchmod calls by the owner gave EPERM")


run_case(check_owner, needs_root=True)
