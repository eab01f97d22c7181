# The collector freed data that the disks of removed nodes could not bring back

Found by a model tester.

**How it showed.** Four dead nodes were removed and later started with intact disks. 6 to 9 of 150 files stayed unreadable.

**Cause.** The collector took a page that no member held for one that had not arrived yet, and freed the chunks below it.

**Fix.** Only a version that the site does not count as holding may lack a page. For any other, the round reads the page from
another site or ends.

**Cost.** A lost page stops collection until it returns, or its file is deleted or overwritten.

**Tests.** `a_lost_page_of_a_complete_version_stops_the_round`; the case `removed_nodes_cannot_restore_files`.
