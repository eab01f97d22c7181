# A node whose segments were gone counted as complete

Found by a model tester.

**How it showed.** After the `chunks` directories of three nodes were emptied in turn, nothing was refilled, `status` was
healthy, and reads gave `EIO`.

**Cause.** Probes answer from the index, and nothing compared the index with the segments.

**Fix.** At its start a node drops the records of missing and truncated segments. Its peers then send them.

**Cost.** The start reads the length of each segment, and [one byte of it](zeros-hide-lost-records.md).

**Tests.** `a_node_whose_segment_is_missing_or_truncated_is_refilled`; the case `lost_segments_are_not_refilled`.
