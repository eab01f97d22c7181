# A node stored chunks below the mount point of an unmounted disk

Found by a model tester.

- **Symptom.** `status` was healthy. Once the disks were mounted again, the files of the meantime gave `EIO`.
- **Cause.** A missing chunk directory was created, and nothing recorded where it had been.
- **Fix.** The node stores the mount point of each chunk directory. A directory without data that is below another mount point is
  an absent disk. A replaced disk at the same mount point needs no further step, which an id for each disk would have required.
- **Cost.** None.
- **Test.** `tests/cases/unmounted_chunk_disk_counts_as_healthy.py`.

The first fix compared only device numbers, so it missed a bind mount within one file system, and the case failed in one run. It now compares mount ids too,
which Linux has had since 5.8.
