# Periodic `sync` calls beside temporary files raised the lag without a bound (partly open)

Found by a model tester. A regression of [this fix](second-sync-passes-recreated-directory.md).

**Symptom.** With one call a second, and temporary files of 512 KiB at 3.4 times the link's rate, the lag reached 198 s in 300 s. The link was half used.

**Cause.** The site ended only 0.4 calls a second. It knew the positions of four calls, so it fetched only their files ahead of the others. And the deletions between
two calls expire only after the first has ended, which the site learned from the origin, and then noticed after up to 2 s.

**Fix.** The origin reports 32 positions, of which the later 28 only select a priority. A position that the site has reached pins nothing, and an
expiry is noticed within 200 ms. No version that a call needs is skipped. In the simulator, the positions alone left a lag of 120 s after 240 s, from 162 s. With all
changes it stays at 31 s, and the case ends at 32 s.

Rejected on paper: skipping the deleted files of later calls. That is the guess that lost data.

**Open.** If the files that exist at the starts of the calls outrun the link, the lag grows until calls time out: 175 s after 240 s, at 2.5 times its rate. A
call cannot succeed without those files. By reading, the same holds for several calls a second, because each takes a step of about 0.5 s.

**Cost.** Up to 28 more positions for each site in the gossip. The files of later calls compete with live ones.

**Tests.** `periodic_syncs_beside_temporary_files_leave_the_lag_bounded`; the case `periodic_syncs_beside_temporary_files`.
