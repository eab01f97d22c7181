# An event loop could wait for a worker of low priority

Found by a design review, by reading.

**Symptom.** Not reproduced on a cluster. On saturated processors, a local call could block its event loop for as long as a worker at nice 10 needed to sort a sealed section, or to read a row.

**Cause.** The first thread that needed the index of a sealed section, its folded deltas, or the row below a delta computed that inside a `OnceLock`.

**Fix.** A job indexes the sealed rows at the normal priority before its workers of low priority read them. The other two results are computed outside their cells, by each thread that
finds them missing, and the first result stays.

**What remains.** An event loop still waits for a thread of normal priority that is indexing the section that it needs.

**Tests.** `indexed_reader_copies_no_layer` and `read_of_deltas_does_not_wait_for_the_disk_read_of_another_thread`. No test checks the priorities themselves.
