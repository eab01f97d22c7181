"""Workloads on long-lived handles, byte-range locks, mappings, attributes, unions, split directories and large files."""
from __future__ import annotations

import ctypes
import fcntl
import hashlib
import mmap
import os
import random
import struct
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from records import MIB, MOUNTS, SITES, Operation, Record, get_site, get_time, make_content

RACE_SLOT_S = 0.5
RANGE_COUNT = 4
RANGE_STRIDE = 1500
SPLIT_ENTRY_COUNTS = [3950, 3700]
LIBC = ctypes.CDLL(None, use_errno=True)
FALLOCATE_MODES = {"allocate": 0, "punch": 3, "zero": 16}


def create_handle_trees(root: Path, workloads: list[str], duration_s: float) -> None:
    """Create the initial files of those of `workloads` that this module defines."""
    for site in SITES:
        (root / "site" / site / "ranges").write_bytes(bytes((RANGE_COUNT + 1) * RANGE_STRIDE))
        (root / "site" / site / "slots").write_bytes(bytes(8192))
    for name in ("ordered", "unions", "edits", "handles", "access"):
        (root / name).mkdir()
    for slot in range(int(duration_s / RACE_SLOT_S) + 2):
        if "handles" in workloads:
            (root / "handles" / str(slot)).mkdir()
            (root / "handles" / str(slot) / "log.a").write_bytes(make_content("base", 100 if slot % 2 else 6000))
            if slot % 5 == 0:
                os.link(root / "handles" / str(slot) / "log.a", root / "handles" / str(slot) / "log.b")
        if "access" in workloads:
            (os.mkdir if slot % 2 else os.mknod)(root / "access" / str(slot))
            os.chmod(root / "access" / str(slot), 0o777)

    def fill_directory(index: int) -> None:
        (root / "split" / str(index)).mkdir(parents=True)
        for number in range(SPLIT_ENTRY_COUNTS[index]):
            os.mknod(root / "split" / str(index) / f"initial{number}")

    if "split" in workloads:
        with ThreadPoolExecutor() as pool:
            list(pool.map(fill_directory, range(len(SPLIT_ENTRY_COUNTS))))


def allocate_range(descriptor: int, mode: int, offset: int, length: int) -> None:
    if LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)):
        raise OSError(ctypes.get_errno(), "fallocate")


def make_edit_data(edit: Record) -> bytes:
    return hashlib.shake_128(edit["token"].encode()).digest(edit["length"])


def store_through_mapping(descriptor: int, offset: int, data: bytes, needs_msync: bool) -> None:
    """Store `data` in a child process, because a fenced mapping raises SIGBUS. A signal is reported as EIO."""
    process_id = os.fork()
    if process_id == 0:
        try:
            mapping = mmap.mmap(descriptor, os.fstat(descriptor).st_size)
            mapping[offset:offset + len(data)] = data
            if needs_msync:
                mapping.flush()
        except OSError as error:
            os._exit(error.errno or 5)
        except (ValueError, IndexError):
            os._exit(34)  # ERANGE: the file is shorter than expected.
        os._exit(0)
    if status := os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]):
        raise OSError(status if status > 0 else 5, "store")


class HandleWorkloads:
    """Methods of `workloads.Client`."""

    def iterate_slots(self: Any) -> Iterator[int]:
        """Yield at the start of each time slot, at which all clients race on the objects of that slot."""
        while not self.run.stop_flag.value:
            slot = int((get_time() - self.run.start_time) / RACE_SLOT_S) + 1
            time.sleep(max(0.0, self.run.start_time + slot * RACE_SLOT_S - get_time()))
            if slot * RACE_SLOT_S < self.run.duration_s:
                yield slot

    def open_handle(self: Any, path: str, flags: int) -> int | None:
        with Operation(self, "held_open", path=path[len(self.root):]) as operation:
            return operation.run_call("open", os.open, path, flags, 0o644)
        return None

    def close_handle(self: Any, descriptor: int | None) -> None:
        if descriptor is not None:
            with Operation(self, "held_close") as operation:
                operation.run_call("close", os.close, descriptor)

    def run_held_append(self: Any) -> None:
        """Append to a log of the site through a handle that stays open through faults, also after an error."""
        descriptor, name, unsaved_tokens = None, "", []
        for _ in self.iterate_steps(0.1):
            if descriptor is None:
                access = self.random.choice(["O_RDWR", "O_WRONLY"])
                name, unsaved_tokens = f"log.{access}.{int((get_time() - self.run.start_time) / 30)}", []
                descriptor = self.open_handle(f"{self.site_directory}/{name}", getattr(os, access) | os.O_APPEND | os.O_CREAT)
                continue
            token, size = self.make_token(), self.random.choice([80] * 10 + [3000, 5000, 20000])
            with Operation(self, "held_append", name=name, token=token, saved_tokens=[]) as operation:
                operation.record["is_short"] = operation.run_call("write", os.write, descriptor, make_content(token, size)) < size
                unsaved_tokens += [] if operation.record["is_short"] else [token]
                if self.random.random() < 0.3:
                    operation.run_call("fsync", os.fsync, descriptor)
                    operation.record["saved_tokens"], unsaved_tokens = unsaved_tokens, []
            if self.random.random() < (0.01 if operation.record["outcome"] == "ok" else 0.3):
                descriptor = self.close_handle(descriptor)
        self.close_handle(descriptor)

    def run_long_ranges(self: Any) -> None:
        """Like `run_ranges`, on a further counter whose locks are held for longer than a lease."""
        self.run_ranges(range(RANGE_COUNT, RANGE_COUNT + 1), (2, 10, 25))

    def run_ranges(self: Any, indexes: range = range(RANGE_COUNT), hold_times_s: tuple[float, ...] = (0, 0, 0.01, 0.1)) -> None:
        """Read or increment counters under POSIX or OFD locks on their own bytes, through a long-lived handle."""
        descriptor, commands = None, (0, 0)
        for _ in self.iterate_steps(0.04):
            if descriptor is None:
                commands = self.random.choice([(fcntl.F_SETLK, fcntl.F_SETLKW), (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)])
                descriptor = self.open_handle(f"{self.site_directory}/ranges", os.O_RDWR)
                continue
            index, is_exclusive = self.random.choice(indexes), self.random.random() < 0.7
            lock, unlock = (struct.pack("hhqqi4x", kind, os.SEEK_SET, index * RANGE_STRIDE, 8, 0)
                            for kind in (fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, fcntl.F_UNLCK))
            with Operation(self, "range", index=index, is_exclusive=is_exclusive) as operation:
                operation.run_call("lock", fcntl.fcntl, descriptor, self.random.choice(commands), lock)
                operation.record["acquired_at"] = get_time()
                try:
                    value = operation.record["value"] = int.from_bytes(operation.run_call("read", os.pread, descriptor, 8, index * RANGE_STRIDE), "big")
                    if is_exclusive:
                        operation.run_call("write", os.pwrite, descriptor, (value + 1).to_bytes(8, "big"), index * RANGE_STRIDE)
                    time.sleep(self.random.choice(hold_times_s))
                finally:
                    operation.record["released_at"] = get_time()
                    operation.run_call("unlock", fcntl.fcntl, descriptor, commands[0], unlock)
            if operation.record["outcome"] not in ("ok", "EAGAIN") or self.random.random() < 0.02:
                descriptor = self.close_handle(descriptor)
        self.close_handle(descriptor)

    def run_mapping(self: Any) -> None:
        """Both mounts of a site count in their own 8 bytes of one page, by a mapped store or by pwrite, and read both."""
        path, slot = f"{self.site_directory}/slots", MOUNTS.index(self.mount) % 2
        for sequence, _ in enumerate(self.iterate_steps(0.15), 1):
            method, data = self.random.choice(["msync", "exit", "pwrite"]), sequence.to_bytes(8, "big")
            with Operation(self, "slot_write", slot=slot, sequence=sequence, method=method) as operation:
                descriptor = operation.run_call("open", os.open, path, os.O_WRONLY if method == "pwrite" else os.O_RDWR)
                try:
                    if method == "pwrite":
                        operation.run_call("write", os.pwrite, descriptor, data, 8 * slot)
                    else:
                        operation.run_call("store", store_through_mapping, descriptor, 8 * slot, data, method == "msync")
                finally:
                    operation.run_call("close", os.close, descriptor)
            with Operation(self, "slot_read") as operation:
                operation.record["sequences"] = list(struct.unpack(">QQ", operation.read_file(path)[:16].ljust(16, b"\0")))

    def race_on_log(self: Any, slot: int) -> None:
        """Open a log, rename, link or delete some log of its directory, and append through old and new handles."""
        generator, directory = random.Random(f"{self.run.seed}/{slot}/{self.mount}"), f"{self.root}/handles/{slot}"
        handles: list[tuple[int, float, bool]] = []

        def choose_path() -> str:
            with suppress(OSError):
                return f"{directory}/{generator.choice(sorted(os.listdir(directory)) or ['log.a'])}"
            return f"{directory}/log.a"

        def open_log(flags: int) -> None:
            opened_at = get_time()
            if (descriptor := self.open_handle(choose_path(), flags)) is not None:
                handles.append((descriptor, opened_at, flags != os.O_RDONLY))

        for step in range(5):
            if generator.random() < (0.7 if step == 0 else 0.3):
                open_log(generator.choice([os.O_RDONLY] + [os.O_WRONLY | os.O_APPEND] * 3))
            if step < 3 and generator.random() < 0.25:
                action = generator.choice(["unlink", "unlink", "remove_tree", "rename", "rename", "link", "replace"])
                source, target = choose_path(), f"{directory}/log.{self.mount}.{step}"
                with Operation(self, "handle_change", slot=slot, action=action, source=os.path.basename(source)) as operation:
                    if action == "replace":
                        operation.run_call("create", os.mknod, target)
                        operation.run_call("rename", os.rename, target, source)
                    elif action in ("rename", "link"):
                        operation.run_call(action, getattr(os, action), source, target)
                    else:
                        operation.run_call("unlink", os.unlink, source)
                        if action == "remove_tree":
                            operation.run_call("rmdir", os.rmdir, directory)
            for descriptor, opened_at, is_writable in handles:
                if is_writable and generator.random() < 0.4:
                    token = self.make_token()
                    with Operation(self, "handle_append", slot=slot, token=token, opened_at=opened_at) as operation:
                        operation.run_call("write", os.write, descriptor, make_content(token, 80))
                        operation.run_call("fsync", os.fsync, descriptor)
            time.sleep(generator.choice([0, 0.1, 0.5, 1, 3]))
        for descriptor, _, _ in handles:
            self.close_handle(descriptor)

    def run_handles(self: Any) -> None:
        threads = []
        for slot in self.iterate_slots():
            threads = [thread for thread in threads if thread.is_alive()]
            if len(threads) < 12 and self.random.random() < 0.7:
                threads.append(threading.Thread(target=self.race_on_log, args=(slot,)))
                threads[-1].start()
        for thread in threads:
            thread.join()

    def run_access(self: Any) -> None:
        """In each time slot, one mount of each site changes the mode or owner, and the extended attributes, of one inode."""
        site = get_site(self.mount)
        for slot in self.iterate_slots():
            if self.mount != f"{site}-{slot // 2 % 2}":
                continue
            path, mode, uid = f"{self.root}/access/{slot}", self.random.randrange(0o1000), 1000 + SITES.index(site)
            action = self.random.choice(["chmod", "chmod", "chown"])
            with Operation(self, "access", slot=slot, action=action, mode=mode, uid=uid) as operation:
                operation.run_call(action, getattr(os, action), path, *([mode] if action == "chmod" else [uid, uid]))
            with Operation(self, "xattr", slot=slot) as operation:
                operation.run_call("setxattr", os.setxattr, path, f"user.{site}", site.encode())
                operation.run_call("setxattr", os.setxattr, path, "user.shared", site.encode())

    def run_unions(self: Any) -> None:
        """In each time slot, all mounts run `mkdir -p` on one path and create a file in it. Later they create another one through
        a descriptor of that directory, which a mount may have moved by then."""
        descriptors: list[tuple[int, int]] = []
        for slot in self.iterate_slots():
            top, token = f"{self.root}/unions/{slot}", self.make_token()
            with Operation(self, "union", slot=slot, token=token, is_by_descriptor=False) as operation:
                for path in (top, f"{top}/a", f"{top}/a/b"):
                    with suppress(FileExistsError):
                        operation.run_call("mkdir", os.mkdir, path)
                operation.run_call("create", os.mknod, f"{top}/a/b/{token}")
                operation.run_call("stat", os.stat, f"{top}/a/b/{token}")
                descriptors.append((slot, operation.run_call("open", os.open, f"{top}/a/b", os.O_DIRECTORY)))
            if len(descriptors) > 4:
                (slot, descriptor), token = descriptors.pop(0), self.make_token()
                if slot % 3 == 0 and self.random.random() < 0.4:
                    with Operation(self, "union_move", slot=slot) as operation:
                        operation.run_call("rename", os.rename, f"{self.root}/unions/{slot}/a", f"{self.root}/unions/{slot}/moved.{self.mount}")
                with Operation(self, "union", slot=slot, token=token, is_by_descriptor=True) as operation:
                    operation.run_call("create", os.mknod, token, dir_fd=descriptor)
                    operation.run_call("stat", os.stat, token, dir_fd=descriptor)
                os.close(descriptor)

    def run_write_order(self: Any) -> None:
        """Write a sequence number to two open files without saving, then publish it by a rename. Read those of any mount in reverse."""
        descriptors: list[int] = []
        for sequence, _ in enumerate(self.iterate_steps(0.1), 1):
            prefix = f"{self.root}/ordered/{self.mount}"
            with Operation(self, "ordered_write", sequence=sequence) as operation:
                for index in range(len(descriptors), 2):
                    descriptors.append(operation.run_call("open", os.open, f"{prefix}.{index}", os.O_WRONLY | os.O_CREAT))
                for descriptor, repetition_count in zip(descriptors, (1, 600)):
                    operation.run_call("write", os.pwrite, descriptor, sequence.to_bytes(8, "big") * repetition_count, 0)
                operation.run_call("symlink", os.symlink, str(sequence), f"{prefix}.new{sequence}")
                operation.run_call("rename", os.rename, f"{prefix}.new{sequence}", prefix)
            while descriptors and operation.record["outcome"] not in ("ok", "EIO", "ETIMEDOUT"):
                self.close_handle(descriptors.pop())
            writer = self.random.choice(MOUNTS)
            with Operation(self, "ordered_read", writer=writer) as operation:
                operation.record["published"] = int(operation.run_call("readlink", os.readlink, f"{self.root}/ordered/{writer}"))
                operation.record["sequences"] = [int.from_bytes(operation.read_file(f"{self.root}/ordered/{writer}.{index}")[-8:], "big") for index in range(2)]

    def run_split(self: Any) -> None:
        """Create, move and delete unique names in directories that grow past the split threshold, and list them."""
        live_entries: list[tuple[int, str]] = []
        for _ in self.iterate_steps(0.12):
            action = self.random.choice(["create"] * 4 + ["symlink", "rename", "unlink"]) if live_entries else "create"
            removed = live_entries.pop(self.random.randrange(len(live_entries))) if action in ("rename", "unlink") else None
            added = None if action == "unlink" else (self.random.randrange(len(SPLIT_ENTRY_COUNTS)), self.make_token())
            paths = [f"{self.root}/split/{entry[0]}/{entry[1]}" for entry in (removed, added) if entry]
            with Operation(self, "split_change", added=added, removed=removed) as operation:
                operation.run_call(action, os.mknod if action == "create" else getattr(os, action), *["target"][:action == "symlink"], *paths)
                live_entries += [added] if added else []
            if self.random.random() < 0.06:
                index = self.random.randrange(len(SPLIT_ENTRY_COUNTS))
                with Operation(self, "split_listing", index=index) as operation:
                    counts = Counter(operation.run_call("list", os.listdir, f"{self.root}/split/{index}"))
                    operation.record.update(duplicates=[name for name, count in counts.items() if count > 1],
                                            initial_count=sum(name.startswith("initial") for name in counts),
                                            names=[name for name in counts if get_site(self.mount) in name])

    def run_edits(self: Any) -> None:
        """Edit a large sparse file through both mounts of the site in turn, and record digests of ranges. After an error, the
        state of the file is unknown, so the next file starts."""
        name, size = "", 0
        for _ in self.iterate_steps(0.3):
            if not name:
                name, size = self.make_token(), 0
                size_limit = self.random.choice([10000, 10000, 3 * MIB, 40 * MIB])
            mount = f"{get_site(self.mount)}-{self.random.randrange(2)}"
            with Operation(self, "edit", name=name, edits=[], mount=mount) as operation:
                descriptor = operation.run_call("open", os.open, f"{os.path.dirname(self.root)}/{mount}/edits/{name}", os.O_RDWR | os.O_CREAT)
                try:
                    for _ in range(self.random.randint(1, 8)):
                        action = self.random.choice(["write"] * 4 + ["read"] * 4 + ["truncate", "store", *FALLOCATE_MODES])
                        offset = self.random.choice([size, max(0, size - 100), self.random.randrange(size + 1), self.random.randrange(size_limit)])
                        length = self.random.randint(1, min(size_limit, 2 * MIB if action == "read" else self.random.choice([50, 5000, 70000])))
                        if action == "store" and offset + length > size:
                            continue
                        edit = {"action": action, "offset": offset, "length": length, "token": self.make_token()}
                        if action == "read":
                            edit["offset"] = max(0, offset - length // 2)
                            edit["digest"] = hashlib.md5(operation.run_call("read", os.pread, descriptor, length, edit["offset"])).hexdigest()
                        elif action == "write":
                            length = edit["length"] = operation.run_call("write", os.pwrite, descriptor, make_edit_data(edit), offset)
                        elif action == "store":
                            operation.run_call("store", store_through_mapping, descriptor, offset, make_edit_data(edit), False)
                        elif action == "truncate":
                            operation.run_call("truncate", os.ftruncate, descriptor, offset)
                        else:
                            operation.run_call("fallocate", allocate_range, descriptor, FALLOCATE_MODES[action], offset, length)
                        size = offset if action == "truncate" else max(size, offset + length) if action in ("write", "allocate", "zero") else size
                        operation.record["edits"].append(edit)
                finally:
                    operation.run_call("close", os.close, descriptor)
            if operation.record["outcome"] != "ok" or self.random.random() < 0.01:
                name = ""
