# File data filled the metadata disk of a node with several disks

Found by a model tester.

- **Symptom.** Beside a large slow chunk disk, all calls gave `ENOSPC` while half of the space was free.
- **Cause.** A write went to any disk that was not busy, so the small fast one got 10 to 20% of the chunks.
- **Fix.** The first disk takes no chunk while another working disk has over twice its free space.
- **Cost.** Such a node writes only at the speed of its further disks.
- **Test.** `tests/cases/full_first_disk_refuses_writes.py`.

A reserve of half of the first disk was tried first. It took capacity from nodes with equal disks, and the case still failed: its
metadata needs more than 48 of the 96 MiB.
