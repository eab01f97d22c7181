# One user blocked the snapshot commands of all others

**Found by** a model tester, with `user_snapshots_block_root` and `stalled_file_fails_commands_of_other_users`.

**Symptom.** After 255 snapshots of one user, nobody could take a snapshot or create a tag. A file that could not be saved failed `diff`, `create` and `clone`
for every user of its mount.

**Cause.** All users shared one limit, and the commands waited for all stalled files.

**Fix.** Root has its own limit, a user leaves as many snapshots free as that user has, and tags are exempt. An excess undo snapshot is taken from the user
with the most. The commands wait as any change of their user does.

**Cost.** One user gets 128 snapshots instead of 255. Eight users together can still use up those of the other users.

**Test.** The cases.
