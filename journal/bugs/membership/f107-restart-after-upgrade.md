# After a package upgrade, a node could not restart itself

**Found by** a model tester, with `upgraded_node_cannot_restart`: a node with a damaged table aborted instead of restarting.

**Cause.** It executed `current_exe`, which names a deleted file once the package has been replaced.

**Fix.** If that path does not exist, it executes `/proc/self/exe`. It thus stays at its release, which its peers speak.

**Cost.** After such a restart, the short name of the process is `exe`. Its command line is unchanged.

**Test.** The case.
