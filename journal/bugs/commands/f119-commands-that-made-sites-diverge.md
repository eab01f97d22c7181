# F119: an old cluster file, a restored source or an emptied site made sites diverge

Found by a model tester.

**Symptom.** `site retire` ignored a site that its file lacked. `site import` copied from a restored site, and refilled
an emptied one, which then reused inode numbers.

**Cause.** The commands trusted the cluster file and the state of the imported site.

**Fix.** `site retire`, `site import` and `sync --cluster` fail if a site knows more sites, and `status` reports it. The
import fails while any site is refused as restored, also while it waits, and if a peer has operations of the new site.
`status` tells to retire such a site.

**Cost.** A restored site must be retired before any import.

**Test.** The cases `retire_with_old_cluster_file`, `import_from_restored_site` and `wiped_added_site`.
