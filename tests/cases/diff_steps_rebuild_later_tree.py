#!/usr/bin/env python3
"""Random renames, removals and writes change a tree between snapshots. A backup on a local disk follows each `snapshot diff` by the
steps of docs/snapshots.md, one system call after another. The first round moves a file out of a directory, and removes that.
Right outcome: every step succeeds, and the backup equals the later snapshot. `SEED` selects other changes."""

import contextlib
import json
import os
import random
import shutil
from pathlib import Path
from typing import Any

from common import BINARY, Cluster, Result, run_case, run_command

ROUND_COUNT, CHANGE_COUNT = 8, 40


def change_tree(top: Path, generator: random.Random) -> None:
    for _ in range(CHANGE_COUNT):
        paths = sorted(top.rglob("*"))
        new_path = generator.choice([top] + [path for path in paths if path.is_dir()]) / generator.choice("abc")
        old_path, step = generator.choice(paths or [new_path]), generator.randrange(9)
        # A name can be missing, in use, or below the moved directory.
        with contextlib.suppress(OSError):
            if step < 3:
                new_path.mkdir()
            elif step < 5:
                new_path.write_bytes(generator.randbytes(8))
            elif step < 8:
                old_path.rename(new_path)
            elif old_path.is_dir():
                shutil.rmtree(old_path)
            else:
                old_path.unlink()


def apply_changes(changes: list[dict[str, Any]], top: Path, backup: Path, later: Path) -> None:
    def locate_path(path: str) -> Path:
        return backup / Path(path).relative_to(top)

    removals = [(each["old_path"] or each["path"], index) for index, each in enumerate(changes) if each["change"] in ("deleted", "renamed")]
    for path, index in sorted(removals, key=lambda removal: -removal[0].count("/")):
        if changes[index]["change"] == "renamed":
            locate_path(path).rename(backup.with_name(f"moved-{index}"))
        elif locate_path(path).is_dir():
            locate_path(path).rmdir()
        else:
            locate_path(path).unlink()
    for index, change in enumerate(changes):
        source = later / Path(change["path"]).relative_to(top)
        if change["change"] == "renamed":
            backup.with_name(f"moved-{index}").rename(locate_path(change["path"]))
        elif change["change"] == "created" and source.is_dir():
            locate_path(change["path"]).mkdir()
        elif change["change"] in ("created", "modified"):
            shutil.copy(source, locate_path(change["path"]))


def check_backups(work_directory: Path) -> Result:
    top, backup = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "project", work_directory / "backup"
    (top / "a").mkdir(parents=True)
    (top / "a/b").write_text("kept")
    shutil.copytree(top, backup)
    run_command(BINARY, "snapshot", "create", "0", top)
    run_command("sh", "-ec", "mv a/b .; rmdir a", cwd=top)
    generator = random.Random(int(os.environ.get("SEED", "0")))
    for index in range(1, ROUND_COUNT + 1):
        run_command(BINARY, "snapshot", "create", index, top)
        changes = json.loads(run_command(BINARY, "snapshot", "diff", top, index - 1, index, "--json").stdout)
        apply_changes(changes, top, backup, top / f".snapshot/{index}")
        if difference := run_command("diff", "-r", top, backup, check=False).stdout:
            return Result(False, f"round {index}: {difference}")
        change_tree(top, generator)
    return Result(True, f"{ROUND_COUNT} backups equal their snapshots")


run_case(check_backups)
