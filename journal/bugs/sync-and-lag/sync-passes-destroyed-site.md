# `sync` succeeded although the other site was destroyed

Found by a model tester. It came with [the fix for firewalls](sync-needs-other-sites.md), and is in no release.

- **Symptom.** The only other site was wiped after it had the file. A later `sync PATH` succeeded when the topology leader of its own site changed.
- **Cause.** A new leader counts each silence from the start of its term, and can hold a report from an earlier term. The call took that short silence for a message.
- **Fix.** A site counts as heard only if its silence is shorter than the term. The leader's entry for its own site is the age of the term, so no message changes.
  Clearing the reports would not do, because a third site forwards old ones.
- **Other users.** `list_absent_sites` and the loss estimate of `status` use the silence as a lower bound, which it is. A failover can only delay the first.
  The second is the greater of the silence and the age of a timestamp, so it can be too small only if a clock was ahead too.
- **Test.** The case `sync_passes_destroyed_site_after_failover`.
