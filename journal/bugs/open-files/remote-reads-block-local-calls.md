# Reads from another site delayed calls on local files

Found by a model tester.

- **Symptom.** Beside 8 readers of growing remote logs, a local append took 15 s. Beside 300 readers in a partition, a local
  read took 11 s.
- **Cause.** Invalidations that waited for those reads held all 8 threads for notifications. The reads themselves filled the
  kernel's 256 background requests.
- **Fix.** The bounds are 2,048 threads, which are started on demand, and 8,192 requests. Beyond those the delay returns.
- **Cost.** More threads and memory under such a load.
- **Test.** `tests/cases/remote_reads_block_local_append.py`, `tests/cases/remote_reads_block_local_read.py`.
