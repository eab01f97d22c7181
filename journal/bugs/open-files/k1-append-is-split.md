# A cached append was split by a stall or a set-id bit

Listed as a known defect of 0.2.0.

- **Symptom.** A model tester saw up to 50 of 600 records torn in a file of mode 2664.
- **Cause.** A commit waited only 100 ms for the next part, and a set-id file was committed after each part.
- **Fix.** The thread's `syscw` in `/proc` tells whether its system call has returned. Until then a commit waits, for up to 2
  s, and new appends wait for it. The set-id bits are cleared before the first part.
- **Cost.** One read of `/proc` for an append that may continue.
- **Test.** `neither_a_stalled_writer_nor_a_set_id_bit_separates_the_parts_of_an_append`,
  `tests/cases/set_gid_append_is_split.py`.
