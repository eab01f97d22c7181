# F89: `rmdir` of a member opened a private union

**Found by** a model tester. A user wrote a file into a union of mode 700. The site whose member had that mode removed it, and others could read the file.

**Cause.** A union's mode is computed from its current members.

**Fix.** Each site that merges a restricting call records the access of the union in the other members, with an operation of its own. That
value applies only after the restricting member has left, and ends with any change of the member's access. A background task records it
directly after the merge, and a call that adds an entry to the member does so first if it is earlier.

**Failed attempts.** The first fix assigned the access when a member got an entry. It missed changes in existing files and subdirectories,
and at first undid a concurrent `chmod` of the union. Assigning it at the merge instead was rejected by reading: it would make the passing
state between the `chown` and the `chmod` of `cp -a` permanent.

**Cost.** One operation per site and restricted member. A directory stays restricted after a separation even if nothing was written to it.

**Tests.** `removed_member_exposes_subdirectory`, `member_keeps_the_last_restriction_of_one_that_has_left_its_union`,
`removed_member_opens_union`, `create_undoes_chmod_of_union` and `entry_that_is_added_to_a_private_union_stays_private_without_the_restricting_member`.
