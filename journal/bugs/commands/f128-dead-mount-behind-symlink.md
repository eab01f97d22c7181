# F128: `mount` did not replace a dead mount behind a symbolic link

Found by a model tester.

**Symptom.** It failed with `EINVAL`.

**Cause.** The unresolved path was unmounted with `UMOUNT_NOFOLLOW`.

**Fix.** The links are followed first. `canonicalize` cannot do that, because it fails on the dead mount.

**Cost.** None.

**Test.** The case `dead_mount_behind_symlink`.

`--squash-root` also failed with only a trusted certificate, because each role needed its own. That certificate now grants
the role with a squashed root too. The case `squash_root_needs_plain_certificate` shows it.
