# After a leader change, saves to a shared unlinked file were dropped

Found by a model tester.

- **Symptom.** Two mounts incremented a counter in an unlinked file under `flock`. After a node's restart, both saved the
  same values.
- **Cause.** A new leader has no leases until the clients renew them, and took that to mean that no other client had the
  file open.
- **Fix.** For its first 6 s, a leader treats an unlinked file as shared if the handle or the file's last name is older than
  its leadership. That comparison is only as exact as the clocks of the site's nodes.
- **Cost.** In those 6 s, an older scratch file of a single client is committed and replicated too.
- **Test.** `failover_drops_save_to_unlinked_file.py`.
