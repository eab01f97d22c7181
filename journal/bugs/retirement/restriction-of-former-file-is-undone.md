# Recovery published a file that had been made private after a rename

Found by a model tester.

- **Symptom.** After `mv a private/`, or `mv b b.old; chmod 600 b.old`, a new file took the path. While its data was missing, any user got the old content from `incomplete recover`, and `site retire` restored it with mode 644. So they did with private content whose file was later published by `ln`, or got mode 644 inside a private directory.
- **Cause.** The access of a former file was taken from the moment when it left the path.
- **Fix.** The content returns only to its owner if the file's owner, group or mode was set later or differs now, as after a `chmod` that raced the rename, or if it is now below a further directory that not everyone may search. A displacement that the user may not read is reported as a change of access and a move without a name; one of 1,200 random histories needed the latter. Treating every move to another directory so was simpler, but denied other users the content after `mv f ../backup`, which a test demands.
- **Cost.** Two more calls for each former file. A later `chmod` that widens the mode also limits the content to its owner.
- **Test.** `content_from_another_directory_returns_only_to_its_owner`, `a_restriction_that_races_the_rename_of_a_former_file_is_kept`, and the cases `racing_restriction_is_undone`, `restriction_of_former_file_is_undone`, `replaced_link_exposes_earlier_content` and `later_mode_exposes_earlier_content`.
