"""The clients, and the workloads that open and close a file for each operation."""
from __future__ import annotations

import fcntl
import hashlib
import itertools
import json
import os
import random
import signal
import stat
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from feature_workloads import FeatureWorkloads
from handle_workloads import HandleWorkloads
from records import (
    CHANNELS,
    MIB,
    MOUNTS,
    VERSION_SLOT_S,
    Operation,
    Record,
    describe_content,
    get_site,
    get_time,
    make_content,
    parse_log,
)


class Client(HandleWorkloads, FeatureWorkloads):
    """A single-threaded process that runs one workload on one mount."""

    def __init__(self, run: Any, workload: str, mount: str, index: int) -> None:
        self.run, self.workload, self.mount, self.index = run, workload, mount, index
        self.name = f"{workload}{index}.{mount}"
        self.root = f"{run.cluster_directory}/mounts/{mount}"
        self.site_directory = f"{self.root}/site/{get_site(mount)}"
        self.random = random.Random(f"{run.seed}/{self.name}")
        self.delay_factor = run.delay_factor * random.Random(f"{run.seed}/{mount}").choice([0.4, 0.7, 1, 2, 5])
        self.written_bytes = 0
        self.counter = itertools.count(1)

    def run_workload(self) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        with open(self.run.directory / f"client-{self.name}.jsonl", "w", buffering=1) as self.history_file:
            getattr(self, f"run_{self.workload}")()

    def iterate_steps(self, mean_delay_s: float) -> Iterator[None]:
        """Yield until the run stops, with exponential delays, bursts and idle periods."""
        while not self.run.stop_flag.value:
            yield
            phase = random.Random(f"{self.run.seed}/{self.mount}/{int(get_time() / 3)}").random()
            factor = 0.2 if phase < 0.15 else 8 if phase > 0.85 else 1
            time.sleep(min(2.0, self.random.expovariate(1 / (mean_delay_s * self.delay_factor * factor))))

    def choose_size(self, budget_share: float) -> int:
        """Choose a size. Large sizes are limited to `budget_share` of --data-mib, spread over the duration."""
        progress = (get_time() - self.run.start_time) / self.run.duration_s
        available = self.run.data_mib * MIB * budget_share * min(1.0, progress + 0.1) - self.written_bytes
        draw = self.random.random()
        if available > MIB and draw < 0.15:
            size = self.random.choice([MIB + 1, 2 * MIB, self.random.randint(MIB + 1, 3 * MIB)])
        elif available > MIB and draw < 0.25:
            size = self.random.choice([65537, MIB, self.random.randint(65537, MIB // 4)])
        elif draw < 0.4:
            size = self.random.choice([4097, self.random.randint(4097, 9000)])
        else:
            size = self.random.choice([4096, self.random.randint(100, 4096), 128])
        self.written_bytes += size
        return size

    def make_token(self) -> str:
        return f"{self.name}.{next(self.counter)}"

    def run_durable(self) -> None:
        """Create unique files in a directory that all sites share; later rename, link, overwrite or delete some."""
        live_files: list[Record] = []
        deleted_contents: list[tuple[str, int]] = []
        directory = f"{self.root}/durable"
        for index, _ in enumerate(self.iterate_steps(0.12), 1):
            name, token, size = f"{self.mount}.{index}", self.make_token(), self.choose_size(0.055)
            if index == 61 and self.mount == MOUNTS[self.run.seed % len(MOUNTS)]:
                size = 34 * MIB + 5  # More than 32 extents, so that the manifest has pages.
            elif deleted_contents and self.random.random() < 0.08:
                # Writing deleted bytes again races chunk deduplication against garbage collection.
                token, size = deleted_contents.pop(self.random.randrange(len(deleted_contents)))
            with Operation(self, "durable_create", name=name, token=token, size=size) as operation:
                operation.write_file(f"{directory}/{name}", os.O_CREAT | os.O_EXCL, make_content(token, size))
            self.run.latest_indexes[MOUNTS.index(self.mount)] = index
            if operation.record["outcome"] == "ok" and index % 3 == 0:
                live_files.append(operation.record)
            other_mount = self.random.choice(MOUNTS)
            other_index = self.run.latest_indexes[MOUNTS.index(other_mount)] - self.random.choice([0, 0, 1, 3, 10, 50])
            read_names = [name] + ([f"{other_mount}.{other_index}"] if other_index > 0 and other_index % 3 else [])
            for read_name in read_names:
                with Operation(self, "durable_read", name=read_name) as operation:
                    operation.record["content"] = describe_content(operation.read_file(f"{directory}/{read_name}"))
            if live_files and self.random.random() < 0.3:
                create = live_files.pop(self.random.randrange(len(live_files)))
                name = create["name"]
                action, path = self.random.choice(["rename", "link", "unlink", "overwrite", "patch"]), f"{directory}/{name}"
                with Operation(self, "durable_change", name=name, action=action) as operation:
                    if action == "overwrite":
                        token, size = self.make_token(), self.choose_size(0.055)
                        operation.record.update(token=token, size=size)
                        operation.write_file(path, os.O_TRUNC, make_content(token, size))
                    elif action == "patch":
                        data, patch = make_content(create["token"], create["size"]), self.random.randbytes(self.random.randint(1, 4000))
                        offset = self.random.randrange(len(data))
                        patched = data[:offset] + patch + data[offset + len(patch):]
                        operation.record.update(offset=offset, size=len(patched), digests=[hashlib.md5(value).hexdigest() for value in (data, patched)])
                        operation.write_file(path, 0, patch, position=offset)
                    elif action == "unlink":
                        operation.run_call(action, os.unlink, path)
                    else:
                        operation.run_call(action, getattr(os, action), path, path + ".second")
                if action in ("unlink", "overwrite") and create["size"] > 4096:
                    deleted_contents.append((create["token"], create["size"]))

    def run_causal(self) -> None:
        """Write four single-writer registers, and read those of all other mounts."""
        sequences: Counter[str] = Counter()
        known_markers: Counter[str] = Counter()
        for _ in self.iterate_steps(0.08):
            channel = self.random.choice(CHANNELS)
            directory, sequence = f"{self.root}/causal/{self.mount}", sequences[channel] + 1
            with Operation(self, "register_write", key=f"{self.mount}/{channel}", sequence=sequence) as operation:
                if channel == "rename":
                    size = self.choose_size(0.012) if self.random.random() < 0.3 else 100
                    temporary_path = f"{directory}/temporary.{sequence}"
                    operation.write_file(temporary_path, os.O_CREAT | os.O_EXCL, make_content(str(sequence), size))
                    operation.run_call("rename", os.rename, temporary_path, f"{directory}/rename")
                elif channel == "inplace":
                    operation.write_file(f"{directory}/inplace", 0, make_content(str(sequence), 200))
                elif channel == "marker":
                    operation.run_call("mkdir", os.mkdir, f"{directory}/marker/{sequence}")
                elif channel == "xattr":
                    operation.run_call("setxattr", os.setxattr, f"{directory}/xattr", "user.sequence", str(sequence).encode())
                elif channel == "symlink":
                    operation.run_call("symlink", os.symlink, str(sequence), f"{directory}/new_symlink.{sequence}")
                    operation.run_call("rename", os.rename, f"{directory}/new_symlink.{sequence}", f"{directory}/symlink")
                elif channel in ("owner", "directory_group"):
                    operation.run_call("chown", os.chown, f"{directory}/{channel}", sequence, sequence)
                elif channel == "size":
                    operation.run_call("truncate", os.truncate, f"{directory}/size_link", sequence)
                elif channel == "moved":
                    name = operation.run_call("list", os.listdir, f"{directory}/moved")[0]
                    operation.run_call("rename", os.rename, f"{directory}/moved/{name}", f"{directory}/moved/{sequence}")
                else:
                    operation.run_call("utime", os.utime, f"{directory}/mtime", (sequence, sequence))
            if channel != "marker" or operation.record["outcome"] in ("ok", "EEXIST"):
                sequences[channel] = sequence
            targets = [(self.mount, channel)] + [(self.random.choice(MOUNTS), self.random.choice(CHANNELS)) for _ in range(5)]
            for writer, channel in targets + self.random.sample(targets, 3):
                path = f"{self.root}/causal/{writer}/{channel}"
                with Operation(self, "register_read", key=f"{writer}/{channel}") as operation:
                    if channel == "mtime":
                        sequence = int(operation.run_call("stat", os.stat, path).st_mtime)
                    elif channel == "xattr":
                        sequence = int(operation.run_call("getxattr", os.getxattr, path, "user.sequence"))
                    elif channel == "symlink":
                        sequence = int(operation.run_call("readlink", os.readlink, path))
                    elif channel in ("owner", "directory_group", "size"):
                        attributes = operation.run_call("stat", os.stat, path)
                        sequence = {"owner": attributes.st_uid, "directory_group": attributes.st_gid, "size": attributes.st_size}[channel]
                    elif channel == "moved":
                        names = operation.record["names"] = operation.run_call("list", os.listdir, path)
                        sequence = int(names[0]) if len(names) == 1 else None
                    elif channel == "marker" and self.random.random() < 0.3:
                        names = operation.run_call("list", os.listdir, path)
                        sequence = known_markers[writer] = max(map(int, filter(str.isdigit, names)), default=0)
                    elif channel == "marker":
                        try:
                            while True:
                                operation.run_call("stat", os.stat, f"{path}/{known_markers[writer] + 1}")
                                known_markers[writer] += 1
                        except FileNotFoundError:
                            sequence = known_markers[writer]
                    else:
                        content = operation.record["content"] = describe_content(operation.read_file(path))
                        sequence = int(content["token"]) if content["state"] == "complete" else None
                    operation.record["sequence"] = sequence

    def run_names(self) -> None:
        """Race O_EXCL, rename, unlink and stat on one name per second, with all clients of the site."""
        for _ in self.iterate_steps(0.04):
            key = str(int(get_time() - self.run.start_time))
            path, private_path = f"{self.site_directory}/names/{key}", f"{self.site_directory}/private/{self.make_token()}"
            action = self.random.choice(["create", "create", "put", "take", "unlink", "stat", "stat"])
            inode = None
            if action == "put":
                with Operation(self, "name_setup") as operation:
                    operation.run_call("create", os.mknod, private_path)
                    inode = operation.run_call("stat", os.stat, private_path).st_ino
                if inode is None:
                    continue
            with Operation(self, "name", key=key, action=action, inode=inode) as operation:
                if action == "create":
                    descriptor = operation.run_call("create", os.open, path, os.O_CREAT | os.O_EXCL | os.O_WRONLY)
                    try:
                        operation.record["inode"] = operation.run_call("stat", os.fstat, descriptor).st_ino
                    finally:
                        operation.run_call("close_reader", os.close, descriptor)
                elif action == "put":
                    operation.run_call("rename", os.rename, private_path, path)
                elif action == "take":
                    operation.run_call("rename", os.rename, path, private_path)
                    operation.record["inode"] = operation.run_call("stat", os.stat, private_path).st_ino
                    operation.run_call("unlink", os.unlink, private_path)
                elif action == "unlink":
                    operation.run_call("unlink", os.unlink, path)
                else:
                    operation.record["inode"] = operation.run_call("stat", os.stat, path).st_ino

    def run_append(self) -> None:
        for _ in self.iterate_steps(0.1):
            name = f"log.{int((get_time() - self.run.start_time) / 15)}"
            token, size = self.make_token(), self.random.choice([80] * 30 + [3000, 5000, 5000, 70000])
            with Operation(self, "append", name=name, token=token, size=size) as operation:
                operation.write_file(f"{self.site_directory}/{name}", os.O_APPEND, make_content(token, size))

    def run_locks(self) -> None:
        """Increment a counter under flock, or another counter under an fcntl lock."""
        for _ in self.iterate_steps(0.1):
            method = self.random.choice(["flock", "lockf"])
            counter_path = f"{self.site_directory}/{method}.counter"
            with Operation(self, "lock", method=method) as operation:
                descriptor = operation.run_call("open", os.open, f"{self.site_directory}/{method}.lock", os.O_RDWR)
                try:
                    operation.record["requested_at"] = get_time()
                    operation.run_call("lock", getattr(fcntl, method), descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    operation.record["acquired_at"] = get_time()
                    content = operation.record["content"] = describe_content(operation.read_file(counter_path))
                    if content["state"] == "complete":
                        value = operation.record["value"] = int(content["token"]) + 1
                        operation.write_file(counter_path, 0, make_content(str(value), 100), hold_s=0.03)
                finally:
                    operation.record["released_at"] = get_time()
                    operation.run_call("close_reader", os.close, descriptor)

    def run_versions(self) -> None:
        """In each time slot, all sites act on the same file at the same time, each at most once."""
        site = get_site(self.mount)
        while not self.run.stop_flag.value:
            slot = int((get_time() - self.run.start_time) / VERSION_SLOT_S) + 1
            time.sleep(max(0.0, self.run.start_time + slot * VERSION_SLOT_S - get_time()))
            plan = random.Random(f"{self.run.seed}/{slot}/{site}")
            if slot >= self.run.slot_count or plan.choice([f"{site}-0", f"{site}-1"]) != self.mount or plan.random() < 0.35:
                continue
            action = plan.choice(["write", "write", "write_truncated", "write_held", "replace", "unlink", "remove_tree", "move", "create"])
            directory, token = f"{self.root}/versions/{slot}", self.make_token()
            with Operation(self, "version", slot=slot, action=action) as operation:
                if action in ("unlink", "remove_tree"):
                    operation.run_call("unlink", os.unlink, f"{directory}/f")
                    if action == "remove_tree":
                        operation.run_call("rmdir", os.rmdir, directory)
                elif action == "move":
                    operation.run_call("rename", os.rename, f"{directory}/f", f"{directory}/moved.{site}")
                else:
                    size = self.choose_size(0.025)
                    operation.record.update(token=token, size=size)
                    data = make_content(token, size)
                    if action == "create":
                        operation.write_file(f"{directory}/new", os.O_CREAT | os.O_EXCL, data)
                    elif action == "replace":
                        operation.write_file(f"{directory}/temporary.{site}", os.O_CREAT | os.O_EXCL, data)
                        operation.run_call("rename", os.rename, f"{directory}/temporary.{site}", f"{directory}/f")
                    elif action == "write_truncated":
                        operation.write_file(f"{directory}/f", os.O_TRUNC, data)
                    else:
                        operation.write_file(f"{directory}/f", 0, data, 0.5 if action == "write_held" else 0, truncate=True)

    def run_tree(self) -> None:
        """Move directories into each other, and create, link, rename and delete a few contended names."""
        for _ in self.iterate_steps(0.1):
            directories, files = [f"{self.root}/tree"], []
            with Operation(self, "tree_walk", duplicates=[]) as operation:
                for directory in directories:
                    if len(directories) > 40:
                        break
                    try:
                        entries = operation.run_call("list", lambda: list(os.scandir(directory)))
                    except FileNotFoundError:
                        continue
                    operation.record["duplicates"] += [f"{directory}/{name}" for name, count in Counter(entry.name for entry in entries).items() if count > 1]
                    for entry in entries:
                        (directories if entry.is_dir(follow_symlinks=False) else files).append(entry.path)
                operation.record["list_count"] = len(operation.record["calls"])
                operation.record["calls"] = []
            files = [path for path in files if not os.path.basename(path).startswith("anchor")]
            for _ in range(3):
                source, parent = self.random.choice(directories[1:] or [""]), self.random.choice(directories)
                action = self.random.choice(["move"] * 5 + ["mkdir", "rmdir", "rmdir", "create", "link", "rename", "unlink", "unlink"])
                target = f"{parent}/x{self.random.randrange(3)}"
                if action == "move":
                    target = f"{parent}/{os.path.basename(source)[:3]}"
                elif action in ("link", "rename", "unlink"):
                    source = self.random.choice(files or [""])
                if not source:
                    continue
                with Operation(self, "tree_change", action=action, source=source[len(self.root):], target=target[len(self.root):]) as operation:
                    if action in ("move", "rename"):
                        operation.run_call("rename", os.rename, source, target)
                    elif action == "link":
                        operation.run_call("link", os.link, source, target)
                    elif action in ("rmdir", "unlink"):
                        operation.run_call(action, getattr(os, action), source)
                    else:
                        operation.run_call(action, os.mkdir if action == "mkdir" else os.mknod, target)


def walk_tree(root: str, read_contents: bool) -> Record:
    """Return the attributes, and optionally the contents, of everything below `root`."""
    entries: dict[str, Record] = {}
    errors: list[str] = []
    directories = [""]
    for directory in directories:
        try:
            names = os.listdir(f"{root}/{directory}")
        except OSError as error:
            errors.append(f"list {directory}: {error}")
            continue
        if directory.startswith("split/"):
            # A stat of each entry would make the walk too slow to bound the convergence time.
            entries[directory]["names"] = sorted(names)
            continue
        for name in names:
            path = f"{directory}/{name}".lstrip("/")
            if path.startswith("bench"):
                continue
            if path in entries or path.count("/") > 200:
                errors.append(f"duplicate name or cycle: {path}")
                continue
            try:
                attributes = os.lstat(f"{root}/{path}")
                entry = entries[path] = {"inode": attributes.st_ino, "mode": attributes.st_mode, "size": attributes.st_size,
                                         "link_count": attributes.st_nlink, "mtime": attributes.st_mtime_ns, "uid": attributes.st_uid,
                                         "gid": attributes.st_gid}
                if read_contents and (name == "xattr" or path.startswith("access/")):
                    entry["xattrs"] = {key: os.getxattr(f"{root}/{path}", key).decode() for key in os.listxattr(f"{root}/{path}")}
                if stat.S_ISDIR(attributes.st_mode):
                    directories.append(path)
                elif stat.S_ISLNK(attributes.st_mode):
                    entry["target"] = os.readlink(f"{root}/{path}")
                elif read_contents and len(errors) < 4:
                    data = Path(f"{root}/{path}").read_bytes() if attributes.st_size else b""
                    entry["digest"] = hashlib.md5(data).hexdigest()
                    if path.startswith("held_slots/"):
                        entry["head"] = data[:16].hex()
                    entry["content"] = {"tokens": parse_log(data)} if name.startswith(("log.", "recovered-")) else describe_content(data)
            except OSError as error:
                errors.append(f"read {path}: {error}")
    return {"entries": entries, "errors": errors}


def compute_tree_digest(root: str) -> str:
    return hashlib.md5(json.dumps(walk_tree(root, False), sort_keys=True).encode()).hexdigest()
