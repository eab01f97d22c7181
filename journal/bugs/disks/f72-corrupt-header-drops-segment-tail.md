# One corrupt header dropped the rest of a segment's tail

Found by a model tester.

**How it showed.** Two flipped bits on two disks made 49 of 50 files unreadable.

**Cause.** Recovery took the first invalid record header for the end of the segment.

**Fix.** It searches for the next valid header. It advances by a record's length only after the hash has matched, because a
chunk can itself contain headers.

**Cost.** Recovery reads a torn tail to its end.

**Tests.** `recovery_finds_the_records_after_a_corrupt_header`; the case `corrupt_header_drops_segment`.
