# A full site freed the last replicated content of a file

Found by a model tester.

**How it showed.** The origin overwrote a file while the other site was full, and was then lost. Retirement left the file
empty.

**Cause.** A site whose fetches found no space released all displaced content, so that deletions at other sites would make
room.

**Fix.** The rows stay. Instead the collector of a full site marks only the displaced versions of files that can be
incomplete, and of files that had one of their names, and whatever is younger than the retention time. It does so only while
all sites answer.

Rejected on paper: never freeing displaced content early. A full site could then not be relieved by deleting files at another
site.

**Cost.** A full site needs room for both versions of a file that is replaced. Deletions at other sites make room 30 s later
than before. A full site still frees a deleted file whose only successor has another name, as after `gzip`.

**Tests.** `a_full_site_keeps_the_earlier_content_of_a_file_that_it_cannot_fetch`; the case
`full_site_drops_earlier_content`.
