# Parallel opens of `/dev/fd/N` gave `ESTALE`

Found by a model tester.

- **Symptom.** After another site had overwritten an open log, some of four jobs' `>>/dev/stderr` failed.
- **Cause.** The mount refuses such an open once, so that the kernel repeats it, and remembered one refused thread for each node.
- **Fix.** It remembers all refused threads, and never refuses a repetition.
- **Cost.** None.
- **Test.** `parallel_reopens_give_estale.py`.
- **Related lead.** One history had an `ESTALE` from `open` of a conflict copy. It did not recur in 20 s of opens by four threads
  while two sites kept replacing the copy, before or after this fix, or in a history of 90 s at two sites.
