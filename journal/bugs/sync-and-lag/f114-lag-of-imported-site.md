# F114: `sync` and the lag claimed data that an imported site lacked

Found by a model tester.

**Symptom.** The lag to a new site was 0 while it lacked 40 MiB. `sync` returned at once if only a retired site had
written.

**Cause.** The lag was measured on log items that had been trimmed before the site was added. `sync` omitted retired
origins.

**Fix.** The lag to an added site is unknown while its complete position is below the last trimmed item, and `status`
says that it still fetches. `sync --cluster` also requires each final cut.

**Cost.** The lag to an added site is also `null` if a new topology leader has not heard of it yet.

**Test.** The cases `lag_after_import` and `sync_after_rebuild`. The first indexed `potential_loss`, and now also
accepts `null` there.
