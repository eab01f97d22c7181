# After a revival, two mappings of one mount undid each other's stores

Found by a model tester.

- **Symptom.** A mapping from before a revival and one from after it each wrote back a whole page.
- **Cause.** The new inode got a kernel node of its own, and the claim stayed on the old one.
- **Fix.** The node of the old handles becomes an alias of the new inode, and their claim moves there.
- **Cost.** A mount keeps one table entry for each such node until it is unmounted.
- **Test.** `revived_file_has_two_page_caches.py`, `the_claim_on_a_mapping_follows_a_revival`.
