# A save hung on one of several chunk disks

Found by a model tester.

- **Symptom.** One save still blocked after 90 s, while another mount saved 439 files.
- **Cause.** Progress was measured for the node, so the writes to its other disk hid the stall, and each repetition joined the
  stuck write.
- **Fix.** After 5 s a write is queued again for another disk, or after 12 s fails if none is left. The disk gets no further write
  until it ends, and its late records count as garbage.
- **Cost.** A write that takes over 5 s is stored twice until compaction.
- **Test.** `tests/cases/hung_chunk_disk_blocks_save.py`.
