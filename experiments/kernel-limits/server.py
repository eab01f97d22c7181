"""A FUSE server with one directory and one file, which records each request. It speaks the kernel's protocol directly."""

import ctypes
import errno
import os
import stat
import struct
import tempfile
import threading
import time
from pathlib import Path
from typing import NamedTuple

LIBC = ctypes.CDLL(None, use_errno=True)
OPCODES = {1: "LOOKUP", 2: "FORGET", 3: "GETATTR", 4: "SETATTR", 14: "OPEN", 15: "READ", 16: "WRITE", 18: "RELEASE", 20: "FSYNC"}
OPCODES |= {25: "FLUSH", 26: "INIT", 34: "ACCESS", 36: "INTERRUPT", 38: "DESTROY", 42: "FORGET", 50: "SYNCFS"}
REQUEST_HEADER, REPLY_HEADER = struct.Struct("IIQQIII4x"), struct.Struct("IiQ")
ROOT_NODE, DIRECTORY_NODE, FIRST_FILE_NODE = 1, 2, 3
OWNER = 1000
AUTO_INVAL_DATA, FOPEN_DIRECT_IO, FOPEN_KEEP_CACHE, NOTIFY_INVAL_INODE, MNT_DETACH = 1 << 12, 1, 2, 2, 2


class Request(NamedTuple):
    name: str
    node: int
    body: bytes


class Server:
    """Mounts itself at `path`. Its callers must be other processes, because they can block with the interpreter's lock."""

    def __init__(self, content: bytes = bytes(4096), options: str = "default_permissions", device: str = "") -> None:
        self.content, self.file_node, self.file_mode = content, FIRST_FILE_NODE, 0o755
        self.attribute_timeout = self.attribute_delay = self.write_back_delay = 0.0
        self.held_names: set[str] = set()
        self.held_request_ids: list[int] = []
        self.requests: list[Request] = []
        self.path, self.connection = Path(tempfile.mkdtemp()), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.connection},rootmode=40000,user_id=0,group_id=0,allow_other,{options}"
        kind = b"fuseblk" if device else b"fuse"
        if LIBC.mount((device or "probe").encode(), bytes(self.path), kind, 0, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"cannot mount {self.path} with {options=}")
        threading.Thread(target=self.read_requests, daemon=True).start()

    def close(self) -> None:
        LIBC.umount2(bytes(self.path), MNT_DETACH)
        self.path.rmdir()

    def drop_pages(self, node: int) -> None:
        self.send_message(0, NOTIFY_INVAL_INODE, struct.pack("Qqq", node, 0, 0))

    def fail_held_requests(self) -> None:
        while self.held_request_ids:
            self.send_message(self.held_request_ids.pop(), -errno.EIO, b"")

    def send_message(self, request_id: int, status: int, body: bytes) -> None:
        os.write(self.connection, REPLY_HEADER.pack(REPLY_HEADER.size + len(body), status, request_id) + body)

    def read_requests(self) -> None:
        while True:
            try:
                message = os.read(self.connection, 1 << 20)
            except OSError:
                return
            _, opcode, request_id, node, *_ = REQUEST_HEADER.unpack_from(message)
            request = Request(OPCODES.get(opcode, str(opcode)), node, message[REQUEST_HEADER.size :])
            self.requests.append(request)
            if request.name in self.held_names:
                self.held_request_ids.append(request_id)
            elif request.name not in ("FORGET", "INTERRUPT"):
                reply = self.create_reply(request)
                self.send_message(request_id, -errno.ENOSYS if reply is None else 0, reply or b"")

    def encode_attributes(self, node: int) -> bytes:
        modes = {ROOT_NODE: stat.S_IFDIR | 0o755, DIRECTORY_NODE: stat.S_IFDIR | 0o711}
        mode = modes.get(node, stat.S_IFREG | self.file_mode)
        return struct.pack("QQ44xIIII12x", node, len(self.content), mode, 1, OWNER, OWNER)

    def create_reply(self, request: Request) -> bytes | None:
        match request.name:
            case "INIT":
                return struct.pack("IIIIHHI40x", 7, 31, 1 << 17, AUTO_INVAL_DATA, 16, 12, 1 << 17)
            case "LOOKUP":
                node = DIRECTORY_NODE if request.body.startswith(b"directory") else self.file_node
                return struct.pack("Q32x", node) + self.encode_attributes(node)
            case "GETATTR":
                timeout = struct.pack("QI4x", 0, round(self.attribute_timeout * 1e9))
                time.sleep(self.attribute_delay)
                return timeout + self.encode_attributes(request.node)
            case "OPEN":
                is_direct = struct.unpack_from("I", request.body)[0] & os.O_ACCMODE == os.O_WRONLY
                return struct.pack("QI4x", len(self.requests), FOPEN_KEEP_CACHE | is_direct * FOPEN_DIRECT_IO)
            case "READ":
                offset, length = struct.unpack_from("8xQI", request.body)
                return self.content[offset : offset + length]
            case "WRITE":
                time.sleep(self.write_back_delay)
                return struct.pack("I4x", *struct.unpack_from("16xI", request.body))
            case "RELEASE" | "FLUSH" | "FSYNC" | "ACCESS" | "SYNCFS" | "DESTROY":
                return b""
        return None
