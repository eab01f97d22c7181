# Readers of a log that another site extends took minutes

Found by a model tester.

- **Symptom.** One `read` of the first bytes of a log took 28 s, although the site had had them for long. The data lagged by only 1 to 1.6 s.
- **Cause.** From about 2,000 extents on, the root of the manifest has one page, which every 16th append rewrites. The site fetches one version of a file at a time and skips
  the others, so it lacked the page of the merged version. A fill fetched that in a round trip, and started again with each merge, which came sooner.
- **Fix.** If a mount has the file open for reading, the site fetches the root's pages, and the last page of each lower level, as soon as a version arrives. The cut waits up to
  300 ms for the file's data anyway.
- **Rejected on paper.** A fill that delays its refresh would finish, but each `read` would still cost a round trip, and other mounts would wait for it. Old bytes cannot enter the page cache, because a later reader
  can be waiting for the same page. A tree whose old extents are below stable pages needs another format.
- **Cost.** Each such page crosses the link, while the file has a reader at that site. On a link whose round trip exceeds 300 ms by a merge interval, a reader could still starve. From munich to sydney, it did not.
- **Test.** `tests/cases/reader_of_growing_log_starves.py`. `reader_of_growing_log_gets_eio.py` now ends in 58 s, of which it sleeps 54.
