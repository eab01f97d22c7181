# An edit was revived at a public link that its writer had removed

**Found by** a model tester. One site removed `public/f` and wrote `private/f`, which another site had removed. The content returned as `public/f`.

**Cause.** A file was revived at the name of its newest unlink, even if the writer had observed that.

**Fix.** It is revived at the newest unlink that the writer of the head has not observed. Only new writes carry the rule, by a mark among their observed unlinks.

**Cost.** Three bytes in a version of a file with tombstones.

**Tests.** `revival_restores_removed_public_link`, and the random histories.
