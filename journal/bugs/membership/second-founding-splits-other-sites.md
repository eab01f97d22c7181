# A second `site create` split two other sites

**Found by** a model tester.

**Symptom.** A site was reinstalled, and created again with a backup of the authority, while the only holder of its writes was down. A third site merged
the second history, and had to be rebuilt.

**Cause.** A founder does not wait for sites that no answering one knows, because it has no earlier history. The only proof of that was a file in
the authority's directory, which the backup brought back.

**Fix.** Only the file that `init` wrote, in the same boot, [counts as proof](../../second-histories.md#a-second-founding-proof-at-the-authority). After any other
founding, the site sends nothing until all sites have answered. A site with its first history then refuses it. Its new writes stay readable, and the runbook copies them.

**Remains.** A rollback of the authority's machine or file system without a reboot, and `site resume`. Both forks are reported.

**Cost.** After a copy of the authority or a reboot of its machine, a new site's writes wait until all sites are created, or for `site resume`.

**Tests.** The case `recreated_site_splits_other_sites`, `server/tests/founding.rs`, and `only_the_permit_that_init_wrote_is_original`.
