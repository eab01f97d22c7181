# A read of a cut-off file failed after up to 13 s, and not after 5

Found by CI, in which `each_incomplete_file_waits_for_timeout` failed now and then. On a busy machine, 1 of 14 runs failed.

- **Symptom.** If only a site that has long been cut off has a chunk, a read must fail after 5 s. Single reads took 5 to 11 s, and three took 28 s.
- **Cause.** A reader gives up only between two searches. Each search waited another 4 s for the nodes of the silent site, unless their
  connection happened to be in its backoff. The kernel repeats a failed read-ahead, which added a further search.
- **Fix.** A search stops waiting for a site once all its candidates have answered no ping for 4 s, and the pings of earlier searches count. A
  pause of 2 s between two pings starts the count again, so an old verdict is never used.
- **Second cause.** With that fix alone, 4 of 14 runs still failed, at a load average of 300. Parts of a file had arrived, so a read waited 5 s for
  a failed read-ahead and succeeded, and a later one waited 5 s for another chunk. A client now remembers one time of giving up, and not one for each chunk.
  The coordinator must still confirm for each chunk that only absent sites can have it.
- **Cost.** A search that starts in the round trip after a heal can fail. Its callers repeat it. A read within a second of another one's failure does
  not wait for a link that has just returned.
- **Test.** `a_repeated_search_does_not_wait_again_for_a_silent_site`, `reads_of_different_chunks_share_the_wait_for_an_absent_site`, and the case.

Wrong guess: the case prints status 0 for the reads, so I first suspected a leak in the partition. `cksum` of coreutils 9.1 ignores read errors.
