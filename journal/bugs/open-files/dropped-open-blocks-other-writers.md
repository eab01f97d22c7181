# A dropped open blocked other writers

**Found by** a model tester. A program dropped the future of an open for writing. The next writer of the file waited 10 s.

**Cause.** The reply had the delegation, and was dropped. A client without open files does not poll, so nobody served the recall.

**Fix.** After a drop, the request continues for the time of one attempt, and its delegation is returned. It starts no new effect. A detached request without
that limit was rejected, because it could create a file long after the drop.

**Limit.** If the reply takes more than 1 s longer, the next writer still waits for the eviction.

**Cost.** One allocation for each create and each open for writing.

**Tests.** `dropped_open_blocks_other_writers` and `a_dropped_open_returns_its_delegation`.
