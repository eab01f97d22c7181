# Eight users could keep all others from taking a snapshot

**Found by** a model tester.

**Symptom.** `snapshot create` gave `EDQUOT` to a user without any snapshot.

**Cause.** Each user could take half of what remained of one shared limit.

**Fix.** Each user can have eight, whatever the others hold.

**Cost.** The number of snapshots grows with the number of users.

**Test.** `each_user_can_take_a_snapshot_however_many_the_others_have` in `admin/tests/cluster/snapshots.rs`.
