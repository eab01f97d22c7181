# Retirement emptied a file that was moved, and dropped saves beside a second run

Found by a model tester.

- **Symptom.** After an `mv` during `site retire`, 35 of 385 files were empty, although printed as reverted. With two concurrent runs, later saves through open descriptors were in no file.
- **Cause.** When the listed link was gone, `find_visible_name` returned any name of the inode in the page, which was `NAME.lost-INODE`. The replacement was renamed over it.
- **Fix.** The search ends with the name group. The temporary names stay beside an existing `NAME.lost-INODE`, so the next round finds them after a move.
- **Cost.** None.
- **Test.** `a_change_that_races_the_replacement_of_a_lost_file_is_kept`, `tests/cases/move_during_retirement_empties_file.py` and `concurrent_retirements_drop_saves.py`.
