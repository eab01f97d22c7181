# The random load reported versions as lost that its own calls had ended

Found by the mode `sudden` of `tests/stress/file-data`.

- **Symptom.** 4 of 26 runs reported up to two versions of survivors as lost. Each had been written shortly before another survivor deleted, overwrote or renamed over that name.
- **Cause.** The load took the version that a call ends from an earlier `stat`. A merge can come between the two, and the call then rightly ends the new version.
- **Fix.** Marker files bracket each operation. By causal order, they tell which operations can have arrived during a call, and only their versions count as ended by it.
- **Cost.** The check cannot judge those versions: 352 of 2,201 in 15 runs. One of them was missing, and none of the others. That supports the cause, but does not prove it for the earlier runs.
- **Test.** The load itself.

## A stricter check

A [review](../../review-of-replaced-tests.md) found that any overlapping call in the directory counted, even a `chmod`. Now only a call counts that overwrites, deletes or renames over
the name of the version, or a conflict copy of that name. Five runs with three sites exempted 58 of 910 versions, and none was missing. Five runs can pass by chance
at the earlier rate of failures, so the row in the known issues is back.

## Later runs

These used new seeds, `KNOWN_BUGS=1` and a debug build with the [write activities](../../write-activities.md). Up to eight clusters shared three cores. Three runs had a backlog, and one of them passed.

| Mode | Passed | Failed | Failures |
|---|---|---|---|
| `hold` | 5 | 1 | Mixed bytes of two writers at one site, with a backlog |
| `loss` | 13 | 2 | The same once, with a backlog. Once, a file with a suffix was emptied, and its content had another suffix. |
| `sudden` | 4 | 3 | `sync` waited for the retired site |

The mixed bytes were the fault of the load: an operation had outlasted its round, and wrote one file together with the next. They now take turns.
The second is [fixed](../retirement/suffixed-link-is-emptied.md), and the third is a known issue. By reading, `sync` takes each site for active if no site names the retirements within 2 s.

## Ten seeds of each mode

These used the seeds 4501 to 4510 and `KNOWN_BUGS=1`, and the odd ones `BACKLOG_COUNT=6000`. Two to nine clusters shared three cores of an overloaded machine. The first 19 runs preceded the fixes below.

| Mode | Passed | Failed | Cause |
|---|---|---|---|
| `hold` | 9 | 4507 | The limit of 900 s. The run had no violation, but stood still for 120 s in a partition, which was not traced. |
| `loss` | 6 | 4502, 4506, 4507 | [An emptied name with a suffix](../retirement/suffixed-link-is-emptied.md), which is fixed |
| | | 4509 | By its log, the load's own copy had continued in a longer version of its source, and so had that size with mixed bytes. It now copies with one call. |
| `sudden` | 10 | | But in 4501 and 4507, a survivor's changes failed with `EIO`, which no check saw. A denser load then showed [a revival that never ends](../open-files/revival-waits-for-replaced-data.md). |

After the fixes, those five failed seeds passed, and so did `sudden` 4501, without `EIO`. A seed does not fix the timing, so that alone proves little.

In `sudden`, the survivors saved 1,616 versions. None was missing of the 1,264 that the check can judge. Of the 352 that had arrived during another site's call on their name, 14 were.
So the earlier symptom appears exactly where a call rightly ends a merged version. For one of them, the log proves that: the version that the `stat` had seen still existed after the call.
A real loss in the same race would look alike, so the row in the known issues stays. To close it, the load needs the identity of the version that each call has ended.
