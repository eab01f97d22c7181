"""Checks the result of a rotation that has raced an append of LINE."""

from common import Cluster, Result

LINE = "line of munich\n"


def read_files(cluster: Cluster, sites: list[str]) -> list[dict[str, str]]:
    """Returns the content of each file by its path, for each of `sites` once they have converged."""
    cluster.sync_sites()
    mounts = [cluster.get_mount(site) for site in sites]
    return [{str(path.relative_to(mount)): path.read_text() for path in mount.rglob("*") if path.is_file()} for mount in mounts]


def check_backup(cluster: Cluster, sites: list[str], name: str, backup_name: str) -> Result:
    """Expects the append in the backup and in one further file at each site, and in that file after a second rotation."""
    before = read_files(cluster, sites)
    (cluster.get_mount("austin") / name).rename(cluster.get_mount("austin") / backup_name)
    after = read_files(cluster, sites)
    kept = {path: "one\n" + LINE for path in before[0] if ".conflict-" in path}
    is_kept = len(kept) == 1 and all(files == {name: "two\n", backup_name: "one\n" + LINE, **kept} for files in before)
    return Result(is_kept and all(files == {backup_name: "two\n", **kept} for files in after), f"{before=}, {after=}")
