#!/usr/bin/env python3
"""A Perl program with a SIGCHLD handler forks short workers, and takes a flock that nobody else holds or requests.
Perl installs handlers without SA_RESTART. Control: a local directory. Right outcome: every flock succeeds."""

from pathlib import Path

from common import Result, run_case, run_command, start_cluster_or_control

PROGRAM = r"""
use Fcntl ':flock';
use POSIX qw(WNOHANG _exit);
$SIG{CHLD} = sub { local $!; 1 while waitpid(-1, WNOHANG) > 0 };
my ($failure_count, $error) = (0, '');
for (1 .. 500) {
    if (!fork) { select(undef, undef, undef, rand 0.005); _exit(0) }
    open(my $file, '>>', 'lock') or die $!;
    flock($file, LOCK_EX) or ($failure_count, $error) = ($failure_count + 1, "$!");
    flock($file, LOCK_UN);
    close $file;
}
print "$failure_count of 500 uncontended flock calls failed $error";
exit($failure_count > 0);
"""


def check_locks(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2")
    process = run_command("perl", "-e", PROGRAM, cwd=cluster.get_mount("austin"), check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_locks, commands=["perl"])
