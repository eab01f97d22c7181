# F122: `site retire` and `incomplete list` named the wrong files

Found by a model tester.

**Symptom.** They printed the intact winner of a name clash, and omitted conflict copies and further hard links.

**Cause.** They used the name that the first link claims, not the visible one.

**Fix.** The client looks for the inode in the name group of each link.

**Cost.** A lookup for each name, and a page of a listing for a name with a suffix.

**Test.** The cases `retire_names_wrong_file` and `incomplete_list_wrong_paths`.
