# `stat_splits_uncached_readv` depended on Python's heap

Found by CI, where 48 of 106 reads were wrong. It passed with another environment and a build of about the same commit.

- **Cause.** The kernel sends a direct `preadv` in requests of 256 pages. A buffer that crosses a page boundary can be split between two of them, and then has parts of two current
  versions, [as on ext4](../../../docs/open-files.md#reading). The case expected one version in each buffer, and took its buffers from the heap.
- **Evidence.** With buffer 255 placed across a boundary, 16 of 21 reads failed on 7bf2f39c and 19 of 25 on the newest build. The printed ones had only that buffer wrong. With aligned buffers, none failed.
- **Fix.** The buffers are in a private mapping, and none crosses a boundary. Their number, size and check are unchanged.
