# A restricted file stayed readable for an owner who could not reach it

**Found by** a model tester. A member of a group saved a former member's file in the group's directory, while another site moved it out. The merge gave it
mode 660, and the former member read the new text.

**Cause.** Nodes do not know the members of a group, and took the owner of an object for one.

**Fix.** Only a write proves that its user had access. A version that another user than the owner has written has a mark among its observed unlinks, which 0.4.0
stores and ignores. Root becomes the owner of such a file, and of a directory, unless the owner also owns the old directory. A move that meets only an open handle ignores the mark.

**Cost.** An owner who is a member loses the object in that race too, until root returns it. A write of 0.4.0 has no mark.

**Test.** `restricted_file_stays_readable_for_excluded_owner`.
