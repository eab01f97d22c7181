# Two leads that were ruled out

A model tester noted both.

**Removed extended attributes count toward no limit.** Their names stay in the record while a site is cut off. During a partition, one
file got and lost 2,100 names of about 240 bytes, four times the limit of 128 KiB. All calls succeeded, a pair of them slowed from 2.4 to
3.5 ms, and `sync` returned 0.7 s after the heal. A pair then took 1.2 ms (debug build, one run). A record would outgrow a log entry at
about 180,000 such names, which was not run.

**A file that a save through an open handle recreates is not in `conflicts list`.** That repeats, and agrees with the manual: a revived
file is listed until it is changed, and this save is a change by a site that has merged the delete.
