# Without a quorum, `close` of a locked file fails after 24 s, not 15 s

**Found by** a model tester, with a history checker.

**Symptom.** A process holds an `fcntl` lock and has a small unsaved edit. Its site loses the quorum. `close` then takes 12 to 24 s to fail, depending on
when it starts. P1 promises 15 s. Without a lock it takes at most 12 s.

**Cause.** `flush_file` first waits for `release_owner`, for `CALL_TIMEOUT`. That timeout does not pass through the outage detector, so it starts no
refusal period. `flush_file` then calls `sync`, which waits for up to `CALL_TIMEOUT` again. By the code, `File::close` does the same.

**Fix.** If the release takes more than 500 ms, `flush_file` and the library's `File::close` start the `sync` beside it, so the timeouts overlap. The release itself is unchanged: it
saves or fences the edits first. Skipping the `sync` instead would abandon the edits of a commit that is only slow.

**Cost.** One timer for each `close` that waits for a release.

**Test.** The case `locked_close_exceeds_refusal_time`: `close` fails after 12.0 s instead of 24.0 s.
For the library, `close_of_a_locked_file_is_refused_in_time`.
