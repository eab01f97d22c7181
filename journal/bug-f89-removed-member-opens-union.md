# F89: `rmdir` of a member opened a private union

**Found by** a model tester. A user wrote a file into a union of mode 700. The site whose member had that mode removed it, and others could read the file.

**Cause.** A union's mode is computed from its current members.

**Fix.** A call that adds an entry to a member which a `chmod`, `chown` or `chgrp` of another member restricts also assigns it the
ownership that its site shows. Doing so for every difference would make the passing state between `mkdir` and `chmod 2775` permanent.
The assignment loses to a concurrent call on that member: a second tester showed that it undid a `chmod` of the whole union.

**Cost.** If the other site widens its own member again before it has received the union, the union stays restricted, and the race is listed.

**What remains.** A change in a file or subdirectory that the member had before the restriction assigns nothing:
`removed_member_exposes_subdirectory` is expected to fail. No fix of that was attempted.

**Tests.** `removed_member_opens_union`, `create_undoes_chmod_of_union` and `entry_that_is_added_to_a_private_union_stays_private_without_the_restricting_member`.
