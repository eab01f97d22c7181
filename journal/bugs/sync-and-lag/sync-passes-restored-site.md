# `sync` succeeded although the other site was restored from a backup

Found by a model fixer, from a lead of a model tester. It came with [the fix for firewalls](sync-needs-other-sites.md), and is in no release.

- **Symptom.** The only other site got a file, and was then restored from an earlier backup. A `sync PATH` that waited while its nodes started succeeded, also without a firewall. The next one failed.
- **Cause.** The call takes the position that its own site has stored, once that site has heard the target again. A restored site sends an older report, which does not replace the stored one until it has raised its version.
- **Fix.** A message ends the silence that `sync` reads only if its report is as new as the one that was known at the last such message. To compare with the present report could starve the call,
  because a third site can forward each report sooner. To compare only terms would miss a site that repeats the term of its lost history.
- **Cost.** None is known.
- **Test.** The case `sync_passes_restored_site_behind_firewall`.

A wiped site sends no report, so `sync` already failed for it. Over a relayed link, `sync PATH` fails after its timeout and names the link, as in 0.4.0.
