# Larger files never advanced on a link that more urgent data filled

Found by a model tester.

**How it showed.** It was a documented limit. Such a file held back `sync` and the lag for as long as the other traffic
lasted.

**Cause.** The priorities of a link were strict.

**Fix.** Each node moves its oldest waiting chunk of the later priorities to the front once eight times its length has
overtaken it.

**Cost.** A small file or a read can wait for one chunk of a larger file for each node.

**Tests.** `a_large_file_advances_on_a_link_that_small_files_fill`.
