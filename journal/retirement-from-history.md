# Retirement from history

## Problem

Release 0.3.0 restored a lost file by a series of ordinary calls, so an interruption left temporary names, a racing call could be lost, and
128 KiB of merged extended attributes made it fail. It guessed the paths and the access of old content from `Displaced` rows, which merges and
local calls wrote by several heuristics. Six cases showed these defects.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where to plan | In `admin`, as a pure function of the records of `ReadHistory`. It returns questions about file data, and runs again with the answers | On a node: a scan of `Touched` rows needs paging, and the records of all survivors must be combined |
| Handles of a replaced inode | A save revives it as `NAME.lost-INODE`, and calls by path get `ESTALE` | Keeping that name if the file is open: the check races an open, and a `chmod` in flight reaches the wrong inode |
| Which states restrict the access | Those since the content was overwritten or left its path | All retained states: each file that was created with mode 600, as by `rsync`, would return private |
| A `chmod` that is merged onto a tombstone, which has no history | The purge records the last ownership in a touch | History for tombstones: it doubles the rows of each deletion for a rare race |
| A `chmod` at another survivor that races the new inode | The new inode is a detached copy of the old one, so the existing rule for conflict copies forwards the change | A second pass after all survivors have merged: an interrupted command would lose the change. Forwarding to another owner's content: the owner of the lost version could then read it by `chgrp` |
| A writer with unsaved edits | The command takes and returns the delegation before it reports the file, and `Restore` is refused while another client has it | Holding it from the report to the transaction: a paused command would stall writers until its lease ends |
| `Displaced` rows of formats 2 and 3 | Read as touches until they are released | Converting them: a retirement right after the upgrade races the conversion |
| A save by rename that 0.1.0 has merged | The first leader derives touches from the tombstones, before it purges any | Nothing helps if 0.1.0 has already purged the tombstone, because it has then freed the data |

## What failed

- The model test of the replacement failed at seed 0, and the call was reverted for it. The guess was a conflict with the newer rules for conflict
  copies. The cause was in the test: it identified a version by its content, and each replacement writes an empty one.
- Three cases with full disks failed with "the metadata disks of the site are full". On a disk under 4 GiB the reserves for chunks and for metadata are
  both 1/16, so a site that is full of chunks is within 1 MB of refusing calls. Release 0.3.0 passed because its log did not grow meanwhile. An
  administrator's calls may now use the reserve.
- The pins of a retirement kept the survivor's own deleted files for 30 days, even at a full site. They now yield like those of recovery points.

Of the 86 cases that retire a site, 81 passed at the first run.

## Open points

- The former names of directories in `Displaced` rows are not read. If a site is lost within the lag of an upgrade, a file whose directory was recreated
  before the upgrade becomes empty, and its earlier content is in `lost+found`.
- The conversion for 0.1.0 has a unit test, and has not run on a cluster of that release.
