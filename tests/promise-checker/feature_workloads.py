"""Workloads for the time limits, long-lived readers and writers, signals, SQLite, snapshots, tags and filesets."""
from __future__ import annotations

import ctypes
import errno
import fcntl
import json
import mmap
import os
import signal
import sqlite3
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from records import MOUNTS, SITES, Operation, get_site, get_time, make_content, parse_log

CHAIN_LENGTH = 4
PERIOD_S = 20
QUOTA_BYTES = 400_000
JOURNAL_MODES = ["wal", "delete"]


def create_feature_trees(run: Any, root: Path) -> None:
    """Create the initial files of those of `run.workloads` that this module defines."""
    for mount in MOUNTS:
        for name in ("probe", "killed"):
            (root / name / mount).mkdir(parents=True)
        for index in range(CHAIN_LENGTH):
            (root / "chain" / mount / str(index)).mkdir(parents=True)
            (root / "chain" / mount / str(index) / "value").write_bytes(make_content("0", 100))
        (root / "watched" / mount).mkdir(parents=True)
        (root / "watched" / mount / "value").write_bytes(bytes(8192))
    for name in ("probe/shared", "clones", "held_slots", "databases", "jobs", "rewrites"):
        (root / name).mkdir()
    for site in SITES:
        (root / "site" / site / "interrupted.lock").touch()
        for mode in JOURNAL_MODES if "sqlite" in run.workloads else ():
            connection = sqlite3.connect(root / "databases" / f"{site}.{mode}", isolation_level=None)
            connection.executescript(f"pragma journal_mode={mode}; create table log (number integer primary key, token text, padding blob)")
            connection.close()
    if "fileset" in run.workloads:
        for name, policy in ("one_writer", ["--writer", SITES[0]]), ("quota", ["--quota-bytes", str(QUOTA_BYTES), "--writer", SITES[0]]):
            run.run_command("fileset", "create", str(root / name))
            (root / name / "log.0").touch()
            run.run_command("fileset", "set", str(root / name), *policy)


def read_mapping(mapping: mmap.mmap, pipe: tuple[int, int]) -> bytes:
    """Copy 8 bytes through a pipe, so that a failed page fault gives an error and no SIGBUS."""
    with memoryview(mapping) as view, view[:8] as part:
        try:
            os.write(pipe[1], part)
        except OSError as error:
            raise OSError(errno.EIO if error.errno == errno.EFAULT else error.errno, "page fault") from None
    return os.read(pipe[0], 8)


class FeatureWorkloads:
    """Methods of `workloads.Client`."""

    def run_tool(self: Any, *arguments: str) -> str:
        """Run `pandofs`. A failure is reported as ETIMEDOUT, because its outcome is unknown."""
        result = subprocess.run([self.run.binary, *arguments], capture_output=True, text=True, cwd="/", check=False)
        if result.returncode:
            self.tool_error = result.stderr[-300:]
            raise OSError(errno.ETIMEDOUT, result.stderr[-300:])
        return result.stdout

    def run_probe(self: Any) -> None:
        """Make calls that share no file with another client, so that only the site can delay them."""
        for _ in self.iterate_steps(0.05):
            name = self.make_token()
            directory, shared_path = f"{self.root}/probe/{self.mount}/{name}", f"{self.root}/probe/shared/{name}"
            with Operation(self, "probe") as operation:
                operation.run_call("mkdir", os.mkdir, directory)
                operation.write_file(f"{directory}/f", os.O_CREAT | os.O_EXCL, make_content(name, self.random.choice([100, 6000])))
                operation.run_call("rename", os.rename, f"{directory}/f", shared_path)
                operation.run_call("unlink", os.unlink, shared_path)
                operation.run_call("rmdir", os.rmdir, directory)

    def run_held_slots(self: Any) -> None:
        """The mounts of a site overwrite their own 8 bytes of one file through long-lived handles, without a lock. They save
        by fsync or by closing a duplicate, as a child process does."""
        descriptor, slot, name = None, MOUNTS.index(self.mount) % 2, ""
        for sequence, _ in enumerate(self.iterate_steps(0.2), 1):
            current_name = f"{get_site(self.mount)}.{int((get_time() - self.run.start_time) / PERIOD_S)}"
            if name != current_name:
                descriptor, name = self.close_handle(descriptor), current_name
            if descriptor is None:
                descriptor = self.open_handle(f"{self.root}/held_slots/{name}", self.random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_CREAT)
                continue
            with Operation(self, "held_slot", name=name, slot=slot, sequence=sequence) as operation:
                operation.run_call("write", os.pwrite, descriptor, sequence.to_bytes(8, "big"), 8 * slot)
                if self.random.random() < 0.5:
                    operation.run_call("fsync", os.fsync, descriptor)
                else:
                    operation.run_call("close", os.close, os.dup(descriptor))
                operation.record["saved_at"] = get_time()
                operation.record["read_back"] = int.from_bytes(operation.read_file(f"{self.root}/held_slots/{name}")[8 * slot:8 * slot + 8], "big")
            if operation.record["outcome"] != "ok":
                descriptor = self.close_handle(descriptor)
        self.close_handle(descriptor)

    def run_follower(self: Any) -> None:
        """Follow the log of the `append` workload through one read-only handle, as `tail -f` does."""
        descriptor, name, offset = None, "", 0
        for _ in self.iterate_steps(0.05):
            current_name = f"log.{int((get_time() - self.run.start_time) / 15)}"
            if descriptor is None or name != current_name:
                self.close_handle(descriptor)
                name, offset = current_name, 0
                descriptor = self.open_handle(f"{self.site_directory}/{name}", os.O_RDONLY)
                continue
            with Operation(self, "follow", name=name, offset=offset) as operation:
                data = b""
                while part := operation.run_call("read", os.pread, descriptor, 1 << 20, offset + len(data)):
                    data += part
                operation.record["tokens"], offset = parse_log(data), offset + len(data)
            if operation.record["outcome"] != "ok" or None in operation.record["tokens"]:
                descriptor = self.close_handle(descriptor)
        self.close_handle(descriptor)

    def run_watched(self: Any) -> None:
        """Overwrite a counter, and read that of the site's other mount through a long-lived read-only mapping or by sendfile."""
        other_mount = MOUNTS[MOUNTS.index(self.mount) ^ 1]
        descriptor, mapping, pipe, sequence = None, None, os.pipe(), 0
        for _ in self.iterate_steps(0.01):
            if descriptor is None:
                opened_at = get_time()
                descriptor = self.open_handle(f"{self.root}/watched/{other_mount}/value", os.O_RDONLY)
                continue
            if self.random.random() < 0.1:
                sequence += 1
                with Operation(self, "watched_write", sequence=sequence) as operation:
                    operation.write_file(f"{self.root}/watched/{self.mount}/value", 0, sequence.to_bytes(8, "big"))
            with Operation(self, "watched_read", writer=other_mount, method=self.random.choice(["mapping", "mapping", "sendfile"])) as operation:
                if mapping is None:
                    mapping = operation.run_call("mmap", mmap.mmap, descriptor, 4096, prot=mmap.PROT_READ)
                if operation.record["method"] == "mapping":
                    data = operation.run_call("read", read_mapping, mapping, pipe)
                else:
                    data = os.read(pipe[0], 8) if operation.run_call("read", os.sendfile, pipe[1], descriptor, 0, 8) else b""
                operation.record.update(sequence=int.from_bytes(data, "big"), opened_at=opened_at)
            if operation.record["outcome"] != "ok" or self.random.random() < 0.002:
                with suppress(OSError, AttributeError):
                    mapping.close()
                descriptor, mapping = self.close_handle(descriptor), None

    def run_killed(self: Any) -> None:
        """Kill a child that renames a directory from number to number, and list the result after its exit."""
        for _ in self.iterate_steps(0.3):
            directory = f"{self.root}/killed/{self.mount}/{self.make_token()}"
            with Operation(self, "killed", path=directory[len(self.root) + 1:]) as operation:
                operation.run_call("mkdir", os.mkdir, directory)
                if (process_id := os.fork()) == 0:
                    with suppress(OSError):
                        os.mkdir(f"{directory}/0")
                        for number in range(200):
                            os.rename(f"{directory}/{number}", f"{directory}/{number + 1}")
                    os._exit(1)
                time.sleep(self.random.uniform(0.005, 0.1))
                os.kill(process_id, signal.SIGKILL)
                operation.record["exit_status"] = operation.run_call("wait", os.waitpid, process_id, 0)[1]
                operation.record["names"] = operation.run_call("list", os.listdir, directory)

    def run_jobs(self: Any) -> None:
        """A child writes an output and exits without `close`, as a shell command does. Later its parent publishes that by a rename."""
        finished_tokens: list[tuple[str, float]] = []
        for _ in self.iterate_steps(0.1):
            token = self.make_token()
            if (process_id := os.fork()) == 0:
                with suppress(OSError):
                    descriptor = os.open(f"{self.root}/jobs/{token}.new", os.O_WRONLY | os.O_CREAT)
                    time.sleep(0.5)
                    os.write(descriptor, make_content(token, 100))
                    os._exit(0)
                os._exit(1)
            if os.waitpid(process_id, 0)[1] == 0:
                finished_tokens.append((token, get_time()))
            while finished_tokens and finished_tokens[0][1] < get_time() - 2:
                token, exit_time = finished_tokens[0]
                with Operation(self, "job", token=token, exit_time=exit_time) as operation:
                    operation.run_call("rename", os.rename, f"{self.root}/jobs/{token}.new", f"{self.root}/jobs/{token}")
                if operation.record["outcome"] == "EIO":
                    break
                finished_tokens.pop(0)

    def run_interrupted_locks(self: Any) -> None:
        """Wait for a flock until a timer's signal interrupts that. After EINTR, keep the handle open without unlocking."""
        libc, descriptor = ctypes.CDLL(None, use_errno=True), None
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, True)

        def wait_for_lock(timeout_s: float) -> None:
            signal.setitimer(signal.ITIMER_REAL, timeout_s, 0.5)
            result, error_number = libc.flock(descriptor, fcntl.LOCK_EX), ctypes.get_errno()
            signal.setitimer(signal.ITIMER_REAL, 0)
            if result:
                raise OSError(error_number, "flock")

        for _ in self.iterate_steps(0.05):
            if descriptor is None:
                descriptor = self.open_handle(f"{self.site_directory}/interrupted.lock", self.random.choice([os.O_RDWR, os.O_RDONLY]))
                continue
            with Operation(self, "interrupted_lock", timeout_s=self.random.choice([0.001, 0.003, 0.02, 0.1, 2])) as operation:
                operation.run_call("lock", wait_for_lock, operation.record["timeout_s"])
                operation.record["acquired_at"] = get_time()
                time.sleep(self.random.choice([0.005, 0.05]))
                operation.record["released_at"] = get_time()
                operation.run_call("unlock", fcntl.flock, descriptor, fcntl.LOCK_UN)
            if operation.record["outcome"] not in ("ok", "EINTR"):
                descriptor = self.close_handle(descriptor)
        self.close_handle(descriptor)

    def run_sqlite(self: Any) -> None:
        """Insert rows with consecutive numbers into a database of the site. Each batch has a process, because of SIGBUS."""
        for batch, _ in enumerate(self.iterate_steps(0.2)):
            if (process_id := os.fork()) == 0:
                try:
                    self.insert_rows(batch, journal_mode=JOURNAL_MODES[batch % 2])
                finally:
                    os._exit(0)
            os.waitpid(process_id, 0)

    def insert_rows(self: Any, batch: int, journal_mode: str) -> None:
        connection = None
        for index in range(self.random.randint(1, 12)):
            with Operation(self, "sqlite", mode=journal_mode, token=f"{self.name}.{batch}.{index}") as operation:
                try:
                    connection = connection or sqlite3.connect(f"{self.root}/databases/{get_site(self.mount)}.{journal_mode}", isolation_level=None, timeout=2)
                    connection.execute("pragma synchronous=full")
                    connection.execute("begin immediate")
                    number = connection.execute("select coalesce(max(number), 0) + 1 from log").fetchone()[0]
                    connection.execute("insert into log values (?, ?, ?)", (number, operation.record["token"], bytes(300)))
                    connection.execute("commit")
                    operation.record["number"] = number
                except sqlite3.Error as error:
                    operation.record["error"] = str(error)
                    raise OSError(errno.EIO, str(error)) from None
            if operation.record["outcome"] != "ok":
                return
            time.sleep(0.05)
        connection.close()

    def run_chain(self: Any) -> None:
        """Save the same sequence number to the files of a chain in turn. They are in directories of different shards."""
        step = 0
        for _ in self.iterate_steps(0.03):
            sequence, index = step // CHAIN_LENGTH + 1, step % CHAIN_LENGTH
            with Operation(self, "chain_write", step=step + 1) as operation:
                data = make_content(str(sequence), 100 if index % 2 else 5000)
                operation.write_file(f"{self.root}/chain/{self.mount}/{index}/value", 0, data, truncate=True)
            step += operation.record["outcome"] == "ok"

    def read_chains(self: Any, source: str, name: str, directory: str) -> bool:
        """Record the values of all chains below `directory`, which is the snapshot, tag or clone `name`."""
        with Operation(self, "frozen_read", source=source, name=name) as operation:
            operation.record["values"] = {mount: [parse_log(operation.read_file(f"{directory}/{mount}/{index}/value"))[:1]
                                                  for index in range(CHAIN_LENGTH)] for mount in MOUNTS}
        return operation.record["outcome"] == "ok"

    def run_snapshots(self: Any) -> None:
        """Take snapshots, tags and clones of the chains. Read those of all mounts repeatedly."""
        for index, _ in enumerate(self.iterate_steps(1.0)):
            source, name = ["snapshot", "tag", "snapshot", "clone"][index % 4], f"{self.mount}.{index}"
            if index < 200 // len(MOUNTS):
                with Operation(self, "freeze", source=source, name=name) as operation:
                    arguments = {"snapshot": ["snapshot", "create", name, self.root], "tag": ["tag", "create", name, f"{self.root}/chain"],
                                 "clone": ["clone", f"{self.root}/chain", f"{self.root}/clones/{name}"]}[source]
                    self.tool_error = None
                    try:
                        operation.run_call("command", self.run_tool, *arguments)
                    finally:
                        operation.record["error"] = self.tool_error
            for mount, number in [(self.mount, index)] + [(self.random.choice(MOUNTS), self.random.randint(max(0, index - 8), index)) for _ in range(2)]:
                source, name = ["snapshot", "tag", "snapshot", "clone"][number % 4], f"{mount}.{number}"
                self.read_chains(source, name, f"{self.root}/" + {"snapshot": f".snapshot/{name}/chain", "tag": f".tags/{name}", "clone": f"clones/{name}"}[source])

    def run_fileset(self: Any) -> None:
        """Append to the log of a fileset with one writer, hand that fileset over, and fill another one up to its quota."""
        live_names: list[str] = []
        for _ in self.iterate_steps(0.15):
            token = self.make_token()
            with Operation(self, "fileset_append", token=token) as operation:
                operation.write_file(f"{self.root}/one_writer/log.0", os.O_APPEND, make_content(token, self.random.choice([80, 80, 5000])))
            if self.mount == MOUNTS[-1] and self.random.random() < 0.08:
                with Operation(self, "handover", writer=self.random.choice(SITES)) as operation:
                    operation.run_call("command", self.run_tool, "fileset", "set", f"{self.root}/one_writer", "--writer", operation.record["writer"], "--timeout", "8")
            if get_site(self.mount) == SITES[0]:
                with Operation(self, "quota_write", name=token, token=token, size=self.random.randint(1000, 40000)) as operation:
                    live_names.append(token)
                    operation.write_file(f"{self.root}/quota/{token}", os.O_CREAT | os.O_EXCL, make_content(token, operation.record["size"]))
                while live_names and (operation.record["outcome"] != "ok" or len(live_names) > 15):
                    with Operation(self, "quota_unlink", name=live_names.pop(self.random.choice([0, -1]))) as operation:
                        operation.run_call("unlink", os.unlink, f"{self.root}/quota/{operation.record['name']}")

    def run_rewrites(self: Any) -> None:
        """Rewrite a few files, each in a way of its own. Those of the last site are written faster than a slow link ships them."""
        methods = ["truncate", "unlink", "rename", "recreate_directory"]
        for sequence, _ in enumerate(self.iterate_steps(0.3 if get_site(self.mount) == SITES[-1] else 3), 1):
            method = self.random.choice(methods)
            name = f"{self.mount}.{method}"
            directory, data = f"{self.root}/rewrites/{name}", make_content(f"{name}.{sequence}", self.random.randint(50_000, 250_000))
            with Operation(self, "rewrite", name=name, sequence=sequence) as operation:
                with suppress(FileNotFoundError):
                    if method in ("unlink", "recreate_directory"):
                        operation.run_call("unlink", os.unlink, f"{directory}/f")
                    if method == "recreate_directory":
                        operation.run_call("rmdir", os.rmdir, directory)
                with suppress(FileExistsError):
                    operation.run_call("mkdir", os.mkdir, directory)
                operation.write_file(f"{directory}/{'new' if method == 'rename' else 'f'}", os.O_CREAT | os.O_TRUNC, data, hold_s=self.random.choice([0, 0, 0.3]))
                if method == "rename":
                    operation.run_call("rename", os.rename, f"{directory}/new", f"{directory}/f")

    def run_incomplete(self: Any) -> None:
        """List the files whose data has not arrived, for a comparison with the lag and with `sync`."""
        for _ in self.iterate_steps(0.5):
            with Operation(self, "incomplete") as operation:
                files = json.loads(operation.run_call("command", self.run_tool, "incomplete", "list", f"{self.root}/durable", "--json"))
                operation.record["names"] = [os.path.basename(entry["path"]) for entry in files]


def read_database(path: str, scratch_directory: Path) -> dict[str, Any]:
    """Return the rows of a local copy of the database at `path`, and the result of its integrity check."""
    for suffix in ("", "-wal", "-journal"):
        (scratch_directory / f"database{suffix}").unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            (scratch_directory / f"database{suffix}").write_bytes(Path(path + suffix).read_bytes())
    connection = sqlite3.connect(scratch_directory / "database")
    try:
        return {"integrity": connection.execute("pragma integrity_check").fetchone()[0], "rows": connection.execute("select number, token from log").fetchall()}
    except sqlite3.Error as error:
        return {"integrity": str(error), "rows": []}
    finally:
        connection.close()
