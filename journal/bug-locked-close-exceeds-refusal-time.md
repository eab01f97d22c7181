# Without a quorum, `close` of a locked file fails after 24 s, not 15 s

**Found by** a model tester, with a history checker.

**Symptom.** A process holds an `fcntl` lock and has a small unsaved edit. Its site loses the quorum. `close` then takes 12 to 24 s to fail, depending on
when it starts. P1 promises 15 s. Without a lock it takes at most 12 s.

**Cause.** `flush_file` first waits for `release_owner`, for `CALL_TIMEOUT`. That timeout does not pass through the outage detector, so it starts no
refusal period. `flush_file` then calls `sync`, which waits for up to `CALL_TIMEOUT` again. By the code, `File::close` does the same.

**Open.** No fix has been tried. A candidate: skip the `sync` if the release has timed out. The release commits the same edits, and continues in the background.

**Test.** The case `locked_close_exceeds_refusal_time`, an expected failure.
