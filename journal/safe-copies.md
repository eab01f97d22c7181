# Restorations and copies that destroy and expose nothing

`restore`, `clone` and `tag create` share one procedure (`admin/src/snapshots/restore/`). Testers made it delete live files, expose private ones, and change
files outside its target. The options below were compared by reasoning, except where a number is given.

## Replacing a name

| Option | Result |
|---|---|
| Unlink, then create (0.4.0) | A refusal or a crash leaves no file. |
| Write the old content to the live inode | Open handles and hard links outside the target would see it. |
| Create under a temporary name, and rename | It needs room for both files, so it restores nothing at a quota, and a crash leaves the name. It remains for clusters with nodes of 0.4.0. |
| **`ReplaceEntry`: the removal and the creation in one transaction** | Chosen. It publishes only operations that 0.4.0 merges. The removal has the form of a rename's, so a racing write is kept, and a retirement finds the replaced file. |

Making room first was meant to be a separate pass of deletions. That does not cover files that shrink, or quotas of several users. So each directory loses its
other names before it is filled, and whatever a quota refuses is repeated for as long as a round has replaced or deleted something.
A changed file with several names still needs room for both versions, because the old one counts until its last name is replaced.

## Keeping a source private

Nodes do not know the members of a group. The merge rules count an owner as a member of the group, which has exposed files to former members. Copies count an
owner as a member only if a directory above the target admits that user in no other way.

| Question | Rejected | Chosen |
|---|---|---|
| An ancestor of the source is private | Refusing: a user could not clone from a home. Restricting every file: the modes would be lost. | Restrict the top alone, and print it. One `chmod` undoes that. |
| The target has an owner who had no access | Giving it to the owner of the source at once: that user would read the newer files, for good after a crash. Deleting and creating it: its paths would be missing meanwhile. | Root owns it until it is finished. With names that the snapshot lacks, it is skipped. |
| That owner has a subdirectory open, which the narrowed parent does not protect | Nothing, as after `chmod` on a local disk. | The subdirectory is restricted too, unless it is the inode of the source. |

## The test

`admin/tests/cluster/interrupted_copies.rs` halts each command after each poll of its future, and reads the whole tree. A halted command has left what a crash would.
Its first failures were its own: the size of a directory is a digest of its entries, and the record of a tag is a new, public file.
The diff first listed every replaced file with several links as `modified`, so a restored tree differed from its snapshot. A run by hand showed that; the replay cannot.
Of 400 further seeds, one failed: simultaneous calls of a restoration each took the last room of a quota, as in `clone_overshoots_quota`. That bug is open, so the
test asserts the bound only for a fileset without room. Its fix should remove that condition.

## Cost

Seconds for 102,000 small files at one site, in two alternating runs of release builds, on four cores of a loaded machine.

| Command | 0.4.0 | Now |
|---|---|---|
| `clone` | 4.0, 3.9 | 2.8, 3.2 |
| `restore` to a new path | 4.2, 4.4 | 3.0, 3.1 |
| `restore`, every file changed | 12.5, 10.7 | 11.9, 10.8 |
| `restore`, nothing changed | 1.6, 1.5 | 1.5, 1.2 |
| `tag create` | 6.0, 4.5 | 5.7, 4.6 |
| `diff` | 1.5, 1.5 | 1.4, 1.2 |
