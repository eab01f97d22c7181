#!/usr/bin/env python3
"""Root mounts on a kernel on which that takes a loop device. The mount ends by `umount`, by SIGTERM, or by SIGKILL and `umount`.
Right outcome: it has its usual source, flags and read-ahead, `mount --all` recognizes its fstab entry, and its device is released."""

import os
import signal
from pathlib import Path

from common import Cluster, MissingRequirementError, Result, find_processes, run_case, run_command, wait_until


def read_backing_inode(device: int) -> str:
    """Tells the device from a later one with its number, because each has a file of its own."""
    return run_command("losetup", "--noheadings", "--output", "BACK-INO", f"/dev/loop{os.minor(device)}", check=False).stdout.strip()


def check_mounts(work_directory: Path) -> Result:
    cluster, mount, fstab = Cluster(work_directory, "--sites 1 --shards 1"), work_directory / "mnt", work_directory / "fstab"
    mount.mkdir()
    fstab.write_text(f"pandofs:austin {mount} fuse.pandofs _netdev,noexec 0 0\n")
    for signal_number in None, signal.SIGTERM, signal.SIGKILL:
        cluster.run_admin("mount", "--site", "austin", "--no-exec", "--log-file", work_directory / "mount.log", mount)
        device, (mount_pid,) = mount.stat().st_dev, find_processes(mount)
        if os.major(device) == 0:
            raise MissingRequirementError("the case needs loop devices, and a kernel that passes `syncfs` only to `fuseblk`")
        backing_inode = read_backing_inode(device)
        assert backing_inode
        entry = run_command("findmnt", "--noheadings", "--raw", "--output", "source,fstype,vfs-options", "--mountpoint", mount).stdout
        assert entry == "pandofs:austin fuseblk.pandofs rw,nosuid,nodev,noexec,noatime\n", entry
        assert "already mounted" in run_command("mount", "--all", "--fake", "--verbose", "--fstab", fstab).stdout
        read_ahead = Path(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}-fuseblk/read_ahead_kb")
        assert wait_until(lambda path=read_ahead: path.read_text() == "2048\n", 20)
        if signal_number:
            os.kill(mount_pid, signal_number)
            assert wait_until(lambda: not find_processes(mount), 20)
        if signal_number != signal.SIGTERM:
            run_command("umount", "--lazy", mount)
        is_released = wait_until(lambda device=device, inode=backing_inode: read_backing_inode(device) != inode, 20)
        if not is_released or find_processes(mount) or f" {mount} " in Path("/proc/mounts").read_text():
            return Result(False, f"the mount, its process or its device remains after {signal_number=}")
    return Result(True, "each mount released its device")


run_case(check_mounts, commands=["findmnt", "losetup", "mount"], needs_root=True)
