# Stores to over 256 mapped files were saved out of order (open)

Found by a model tester.

- **Symptom.** A program stored a round number to 300 mapped files in turn. After a kill of its mount, a later file had a later round than an earlier one.
- **Cause.** A transaction has at most 256 files. A `write` waits for a commit at that number, but a store cannot, and the kernel does not tell the order of stores.
- **Why it is open.** Only one transaction of any size keeps an unknown order. That needs a commit in several messages. Nothing was built.
- **Rejected, by reading.** A higher count only moves the limit, because a log entry has at most 48 MiB. Allowing pages for only 256 such files at a time would make a page fault wait for
  the commit of all others, with its page locked, and would make programs that only read thousands of `O_RDWR` mappings drop their pages all the time.
- **Test.** `tests/cases/many_mappings_break_order_of_stores.py`, expected to fail.
