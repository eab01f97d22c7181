# After a change of leader, a move restricts a file that a dead mount had closed

Found by a model tester, in the [last promise check](../../promise-check.md#version-050-after-its-last-fix) of 0.5.0. **Open.**

- **Symptom.** A file that was closed in a private directory loses permissions when another site links it into a public one. `conflicts list` shows an access race, although nothing has raced.
  No data is lost or exposed.
- **To reproduce.** Use two sites with two mounts each. At one, create and close a file of mode 644 in a directory of mode 750, and kill that mount 0.3 s later. Kill and start that site's nodes in turn.
  After a `sync`, link the file into the root at the other site. It gets mode 640, in 3 of 3 runs on `cff4eaee`.
- **Controls.** Without the restarts it keeps 644, in 2 of 2 runs. So does a file that was closed 2 s before the kill.
- **Cause, by reading.** The [earlier fix](move-restricts-closed-file.md) marks the delegation idle at the `close`, and the mount dies before it returns it. A new leader's `FileState::inherit_row` sets
  `granted_ticket` to the row's `idle_ticket`. So `is_idle` is false again, and the merge assumes unsaved edits. A rename takes the same path, but was not tried. Nor was a running mount whose leader changes within 1 s of the `close`.
- **Fix.** None was tried. The row would have to tell an idle holder from one that the former leader has granted the delegation again.
- **Test.** `leader_change_restricts_closed_file` is expected to fail. The earlier fix has since been undone, so its control can fail too.
