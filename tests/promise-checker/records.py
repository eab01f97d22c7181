"""Constants, self-describing file contents, and the recording of system calls."""
from __future__ import annotations

import errno
import hashlib
import itertools
import json
import os
import re
import time
from collections.abc import Callable
from typing import Any, Self

Record = dict[str, Any]
SITES = ["austin", "munich", "bengaluru", "hsinchu", "sydney"]
ROUND_TRIP_MS = dict(zip(itertools.combinations(SITES, 2), [120, 250, 160, 180, 130, 210, 250, 80, 150, 130]))
MOUNTS = [f"{site}-{index}" for site in SITES for index in range(2)]
CHANNELS = ["rename", "inplace", "marker", "mtime", "xattr", "symlink", "owner", "directory_group", "size", "moved"]
NAMESPACE_CALLS = {"create", "mkdir", "rename", "unlink", "rmdir", "link", "utime", "symlink", "setxattr", "chown", "chmod"}
NODE_FAULTS = ["kill", "pause", "kill_quorum", "pause_quorum", "kill_two", "wipe", "wipe_then_kill", "rollback",
               "rollback_site_down", "add", "drain", "remove", "remove_with_restarts", "restarts", "pause_mount", "rollback_stale_peer",
               "kill_mount", "pause_mount_long", "restart_site", "lag_then_kill", "slow_node", "terminate", "rolling_restart", "pause_long"]
DISK_FAULTS = ["slow_disk", "hung_disk", "two_hung_disks"]
LINK_FAULTS = ["cut_link", "cut_from_peers", "isolate_node", "block_node", "cut_mount", "cut_mount_link", "split_site"]
ONE_NODE_FAULTS = {"kill", "pause", "pause_long", "wipe", "rollback", "add", "drain", "remove", "slow_node", "terminate", "rolling_restart",
                   "slow_disk", "hung_disk", "cut_link", "cut_from_peers", "isolate_node", "block_node", "cut_mount_link"}
HELD_HANDLE_KINDS = {"held_slot", "fileset_append", "quota_write", "quota_unlink", "held_append", "held_close", "range", "slot_write", "handle_append", "edit", "ordered_write"}
MIB = 1 << 20
VERSION_SLOT_S = 0.3
PERMANENT_DIRECTORY_COUNT = 12
CONVERGENCE_LIMIT_S = 30.0
REFUSAL_LIMIT_S = 15.0
LOCK_LEASE_S = 15.0
get_time = time.monotonic


def select_sites(site_count: int) -> None:
    """Limit SITES, MOUNTS and ROUND_TRIP_MS to the first `site_count` sites."""
    del SITES[site_count:], MOUNTS[2 * site_count:]
    for pair in [pair for pair in ROUND_TRIP_MS if pair[1] not in SITES]:
        del ROUND_TRIP_MS[pair]


class HarnessError(Exception):
    """A failure of the harness, as opposed to a violation of a promise."""


# File contents

def make_content(token: str, size: int) -> bytes:
    """Return `size` bytes that name `token` and `size` in a header and are fully determined by them."""
    header = f"PH {token} {size}\n".encode()
    return header + hashlib.shake_128(header).digest(size - len(header))


def describe_content(data: bytes) -> Record:
    """Classify `data` as empty, complete, a prefix of a known content, or corrupt."""
    if not data:
        return {"state": "empty", "token": None, "size": 0}
    match = re.match(rb"PH (\S+) (\d{2,9})\n", data[:128])
    if not match:
        return {"state": "corrupt", "token": None, "size": len(data), "head": data[:40].hex()}
    token = match[1].decode(errors="replace")
    expected = make_content(token, int(match[2]))
    state = "complete" if data == expected else "prefix" if expected.startswith(data) else "corrupt"
    return {"state": state, "token": token, "size": len(data)}


def parse_log(data: bytes) -> list[str | None]:
    """Return the tokens of the records in `data`, in order. None marks bytes that are no complete record."""
    tokens: list[str | None] = []
    offset = 0
    while offset < len(data):
        match = re.match(rb"PH (\S+) (\d{2,9})\n", data[offset:offset + 128])
        if not match or describe_content(data[offset:offset + int(match[2])])["state"] != "complete":
            return [*tokens, None]
        tokens.append(match[1].decode())
        offset += int(match[2])
    return tokens


def get_size_class(size: int) -> str:
    return "inline" if size <= 4096 else "one_chunk" if size <= MIB else "many_chunks"


def get_site(mount: str) -> str:
    return mount.split("-")[0]


class Operation:
    """One history record. An OSError ends the `with` block and becomes the outcome of the record."""

    def __init__(self, client: Any, kind: str, **fields: Any) -> None:
        self.client = client
        self.record: Record = {"kind": kind, "client": client.name, "mount": client.mount,
                               "site": get_site(client.mount), **fields, "calls": []}

    def __enter__(self) -> Self:
        self.record["start"] = get_time()
        return self

    def __exit__(self, error_type: object, error: BaseException | None, _traceback: object) -> bool:
        if error is not None and not isinstance(error, OSError):
            return False
        self.record["end"] = get_time()
        self.record["outcome"] = errno.errorcode[error.errno] if error else "ok"
        self.client.history_file.write(json.dumps(self.record) + "\n")
        return True

    def run_call(self, name: str, function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        """Run one system call and record [name, start, end, outcome]."""
        start, outcome = get_time(), "ok"
        try:
            return function(*arguments, **options)
        except OSError as error:
            outcome = errno.errorcode[error.errno]
            raise
        finally:
            self.record["calls"].append([name, start, get_time(), outcome])

    def write_file(self, path: str, flags: int, data: bytes, hold_s: float = 0, truncate: bool = False, position: int = 0) -> None:
        """Write `data` to `path`, and set `saved_at` if fsync or close acknowledged all of it."""
        descriptor = self.run_call("create" if flags & os.O_CREAT else "open", os.open, path, flags | os.O_WRONLY, 0o644)
        try:
            offset = 0
            os.lseek(descriptor, position, os.SEEK_SET)
            while offset < len(data):
                offset += self.run_call("write", os.write, descriptor, data[offset:])
            if truncate:
                self.run_call("truncate", os.ftruncate, descriptor, len(data))
            time.sleep(hold_s)
            if self.client.random.random() < 0.3:
                self.run_call("fsync", os.fsync, descriptor)
                self.record["saved_at"] = get_time()
        finally:
            self.run_call("close", os.close, descriptor)
        self.record.setdefault("saved_at", get_time())

    def read_file(self, path: str) -> bytes:
        descriptor = self.run_call("open", os.open, path, os.O_RDONLY)
        try:
            parts = []
            while part := self.run_call("read", os.read, descriptor, 8 * MIB):
                parts.append(part)
            return b"".join(parts)
        finally:
            self.run_call("close_reader", os.close, descriptor)


def find_call(record: Record, *names: str) -> list[Any] | None:
    return next((call for call in record["calls"] if call[0] in names), None)


def get_effect(call: list[Any] | None) -> str:
    """Map a namespace call to its documented effect: yes, no or unknown."""
    return "no" if call is None else {"ok": "yes", "ETIMEDOUT": "unknown"}.get(call[3], "no")
