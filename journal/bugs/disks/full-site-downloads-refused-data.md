# A full site downloaded the data that it refused, without end

Found by a model tester.

- **Symptom.** With a backlog of 60 MiB and no writer, a full site received 650 Mbit/s, and `status` said that the backlog drains within a second.
  9 to 10 GiB crossed the loopback interface in 30 s.
- **Cause.** A chunk's coordinator downloaded it first, and then learned that the disks refuse it. The fetcher repeats each version after 500 ms.
- **Fix.** After a refused write, a coordinator asks the chunk's nodes before each download. It fails at once if too many are full and lack room for the chunk.
  The same script now counts 34 MiB, none of it file data between the sites, and `status` gives the time as unknown.
- **Rejected, by reading.** A growing delay in the fetcher would resume late, and each attempt would still download a window of chunks.
- **Cost.** Up to nine small queries for each chunk while the site is full. The check uses the uncompressed size, so up to 1 MiB of a disk can stay unused.
- **Limit.** A quota that refuses writes although the file system reports free space still causes repeated downloads.
- **Also seen.** On a busy machine, `full_site_keeps_deleted_file_beside_rewrites` left the site full in 2 of 7 runs with the fix, and in 1 of 6 without.
- **Test.** `a_full_site_downloads_no_refused_chunks_until_it_has_space`.

On an overloaded machine, `full_site_keeps_deleted_file_beside_rewrites` later failed in 1 of 6 runs: `sync` timed out, and 143 MiB stayed stored. It passed 6 of 6 before
[renamed directories counted as openings](../sync-and-lag/renamed-directory-ends-rewrite.md), which adds no opening in that case. The cause is not traced.
