# Faults in the fixes of F88, F89 and F90

**Found by** a model tester. Each row names its case.

| Case | Symptom and cause | Fix |
|---|---|---|
| `reused_temporary_name_overwrites_file` | The link of a replacement took its name if that was free again, so the next `> tmp` overwrote the saved file. The write had not even raced: its own rename had removed the placement that it would have listed. | The link always has a suffix. A write also lists how far its site has merged the author of the head. |
| `unlinked_name_drops_racing_write` | After `ln f f.bak`, an unlink and a create recorded no replacement. | The unlink of one of several links vacates its name too. |
| `unlinks_of_both_links_revive_backup` | A pinned replacement still revived the file. | It no longer counts. |
| `separation_locks_out_creator` | An unchanged member kept root as its owner after a separation. | It keeps only the mode, unless it got a new entry in the union. |
| `racing_chmod_opens_private_union` | Any concurrent call on the member ended the restriction. | Only a call that has observed it does. |
| `chown_takes_private_copy` | A racing `chown` of a file reached a copy that a user had renamed and made private. | A call on a renamed copy overrides it. |

Seed 3 of `random_histories_converge_to_one_valid_tree` showed a mode that widened after `sync`. By reading, a site had withdrawn its record during
the catch-up, while another had already merged the departure. Records are no longer withdrawn. `sync` now [waits for a late record](union-restriction-follows-sync.md).

**Cost.** One more row for each unlink of a hard link. A member stays restricted if the other was widened again before it left.
