#!/usr/bin/env python3
"""An ordinary user deletes a project after a snapshot, and then reads it with common tools.
Right outcome: each tool sees the tree as it was, `cp` brings it back, each write fails with EROFS, and a stored `.snapshot` can be
created in a new directory and hides the snapshots."""

import json
from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case

UID = 1000
SETUP = """
mkdir -p project/src/deep project/empty && cd project
cp /bin/echo program && head -c 300000 /dev/urandom > src/data && echo text > 'src/deep/a name' && ln src/data link
ln -s src/data symlink && mkfifo fifo && truncate -s 5M sparse && chmod 444 src/deep/* && cd .. && cp -a project "$LOCAL/expected"
"""
LIST_TREE = "list() { (cd $1 && find . -printf '%p %y %m %U %G %T@ %l\n' -not -type d -printf '%s %n\n' | sort); }; "
SOURCE = ".snapshot/first/project"
SCRIPTS = {
    "find": f'[ "$(list {SOURCE})" = "$(list $LOCAL/expected)" ]',
    "ls": f'ls -laR {SOURCE} >/dev/null && [ "$(ls .snapshot)" = first ] && ! ls -a | grep snapshot',
    "diff": f"diff -r -x fifo {SOURCE} $LOCAL/expected",
    "cp": f'cp -a {SOURCE} copy && diff -r -x fifo copy $LOCAL/expected && [ "$(list copy)" = "$(list {SOURCE})" ]',
    "rsync": f'rsync -aHX {SOURCE}/ synced && [ -z "$(rsync -aHcniO $LOCAL/expected/ synced)" ]',
    "tar": f"tar -C {SOURCE} -cf $LOCAL/archive . && tar -C $LOCAL/expected -df $LOCAL/archive",
    "program": f'[ "$({SOURCE}/program runs)" = runs ]',
    "working_directory": f'cd {SOURCE}/src/deep && cmp ../../link ../data && [ "$(/bin/pwd)" = "$PWD" ]',
    "restore": f'$PANDOFS snapshot restore project --from first && [ "$(list project)" = "$(list {SOURCE})" ]',
    "stored_name": "mkdir new && mkdir new/.snapshot && echo x > new/.snapshot/f && $PANDOFS snapshot create second"
    " && [ $(ls new/.snapshot) = f ] && cmp .snapshot/second/new/.snapshot/f new/.snapshot/f"
    " && rm -r new/.snapshot && [ $(ls new/.snapshot) = second ]",
    "renamed_to_stored_name": "mkdir own && touch own/f && mv -T own .snapshot && [ $(ls .snapshot) = f ]"
    " && mv .snapshot own",
}
WRITES = ["echo x >> link", "touch new", "rm link", "mkdir new", "chmod 600 link", "mv link moved", "ln -s a b"]
ERRORS = {
    "cat .snapshot/absent/f": "No such file",
    "$PANDOFS snapshot restore project --from absent": 'no snapshot named "absent"',
    "$PANDOFS snapshot restore absent --from first": "does not exist in the snapshot",
    f"$PANDOFS snapshot restore {SOURCE} --from first": "leads through `.snapshot`",
    f"$PANDOFS snapshot restore project --from first --to {SOURCE}/new": "leads through `.snapshot`",
    "$PANDOFS snapshot create first": "already exists",
    "$PANDOFS snapshot create a/b": "without `/`",
    "$PANDOFS snapshot create name --expires soon": "with the unit",
    "$PANDOFS snapshot list $LOCAL": "is not on a mount",
    **{f"cd {SOURCE} && {command}": "Read-only file system" for command in WRITES},
}
FIELDS = {"name", "kind", "site", "time", "owner", "expires", "is_complete", "exclusive_bytes", "measured_at"}


def check_tools(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    home, local = cluster.get_mount("austin") / "home", work_directory / "local"
    for directory in (home, local):
        directory.mkdir()
        directory.chmod(0o777)
    # The directory of BINARY can be private.
    program = work_directory / "pandofs"
    program.write_bytes(Path(BINARY).read_bytes())
    program.chmod(0o755)

    def run_script(script: str) -> tuple[int, str]:
        environment = {"PATH": "/usr/bin:/bin", "LOCAL": str(local), "PANDOFS": str(program), "LC_ALL": "C"}
        process = run_as_user(UID, "bash", "-ec", LIST_TREE + script, cwd=home, env=environment, check=False)
        return process.returncode, process.stdout

    status, output = run_script(SETUP + "$PANDOFS snapshot create first --json; rm -rf project")
    if status != 0 or set(json.loads(output)) != FIELDS:
        return Result(False, f"the setup has {status=}, {output=}")
    failures = {name: result for name, script in SCRIPTS.items() if (result := run_script(script))[0] != 0}
    for script, message in ERRORS.items():
        status, output = run_script(script)
        if status == 0 or message not in output:
            failures[script] = status, output
    return Result(not failures, f"{failures=}")


run_case(check_tools, commands=["rsync"], needs_root=True)
