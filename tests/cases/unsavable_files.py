"""Sets up a site that cannot store chunks, and edits that therefore cannot be saved. Files of up to 4 KiB need no chunk."""

import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from common import PROCESS_CONTEXT, Cluster, run_as_user, run_command

WRITER_UID = 1000
OTHER_UID = 1001
EDIT_BYTES = 100_000


def start_cluster_with_chunk_disk(work_directory: Path, options: str = "") -> Cluster:
    """Starts one site whose nodes keep their chunks, and nothing else, on one small tmpfs."""
    disk = work_directory / "disk"
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk)
    cluster = Cluster(work_directory, f"--sites 1 --shards 2 {options}")
    cluster.run_dev("down")
    for directory in (cluster.directory / "data").glob("austin-*/chunks"):
        directory.symlink_to(shutil.move(directory, disk / directory.parent.name))
    cluster.run_dev("up")
    return cluster


def fill_chunk_disk(cluster: Cluster) -> None:
    """Returns once the site has refused a chunk."""
    disk, probe = cluster.directory.parent / "disk", cluster.get_mount("austin") / "probe"
    run_command("dd", "if=/dev/zero", f"of={disk / 'filler'}", "bs=1M", check=False)
    copy = run_command("dd", "if=/dev/urandom", f"of={probe}", "bs=1M", "count=64", "conv=fsync", check=False)
    assert "No space left" in copy.stdout, copy.stdout
    # Its creation fails if a stalled file of root has had the refusal first.
    probe.unlink(missing_ok=True)


def write_edit(descriptor: int) -> None:
    os.pwrite(descriptor, os.urandom(EDIT_BYTES), 0)


def start_editor(path: Path, uid: int, edit: Callable[[int], None] = write_edit) -> None:
    """Returns once a process of `uid` has called `edit` with a descriptor of `path`, which it keeps open."""
    has_written = PROCESS_CONTEXT.Event()

    def edit_file() -> None:
        os.setuid(uid)
        edit(os.open(path, os.O_WRONLY))
        has_written.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20), "the edit was not accepted"


def create_unsavable_file(work_directory: Path, edit: Callable[[int], None] = write_edit) -> Path:
    """Returns a mount on which the private file `database` of WRITER_UID has an unsavable edit. OTHER_UID owns `home`."""
    cluster = start_cluster_with_chunk_disk(work_directory)
    mount = cluster.get_mount("austin")
    run_as_user(OTHER_UID, "mkdir", mount / "home")
    run_as_user(WRITER_UID, "sh", "-c", "umask 077; echo old >database", cwd=mount)
    fill_chunk_disk(cluster)
    start_editor(mount / "database", WRITER_UID, edit)
    return mount
