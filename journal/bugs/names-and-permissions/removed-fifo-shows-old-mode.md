# A removed FIFO showed an old mode

Found by a model tester.

- **Cause.** The kernel reports no open of a FIFO, so its record had no lease, and was purged.
- **Fix.** After a reply on a FIFO, the mount searches the descriptors in `/proc`, and leases the FIFOs that are open.
- **Rejected on paper.** Leasing each FIFO in the kernel's cache would keep tombstones for as long as the host has memory.
- **Cost.** The searches take up to 1% of a processor while FIFOs are being used, and come later on a host with very many descriptors.
- **Test.** `tests/cases/removed_fifo_shows_old_mode.py`.
