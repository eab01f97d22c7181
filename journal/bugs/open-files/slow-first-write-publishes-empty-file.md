# A change did not wait for a slow first write of a rewrite

Found by seed 12633 of the simulator at `8706a31`.

- **Symptom.** Another site saw the empty half of a rewrite, although the write had started right after `O_TRUNC`.
- **Cause.** On a degraded LAN the write took 1 s, to locate a possible sibling. A concurrent change of its client waits for a running first write, but the 0.5 s were counted from the truncation, and were over.
- **Fix.** They are counted from the start of that wait. A write that takes longer still lets readers see the empty file, as on a local disk. An unlimited wait could stall every change of a mount.
- **Cost.** One change can wait 0.5 s longer.
- **Test.** `the_change_of_another_thread_waits_for_a_stalled_first_write`.
