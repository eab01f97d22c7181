# A slow audit delayed `sync` by ten times its duration

Found by the simulator: seed 2095 at `8857f11` with the patch of `ea3f975`.

- **Symptom.** `sync` said for over 30 s that an added site was checking for lost data.
- **Cause.** The site's first audit scanned for 3.6 s during faults, and omitted versions whose data had not arrived. The second, for which `sync` waited,
  had to pause for ten times that scan.
- **Fix.** An audit for which `sync` waits starts at the next poll of the nodes.
- **Cost.** While an added or emptied site fetches the data of versions that it had merged, its audits can follow each other after 1 s. The load was not measured.
- **Test.** `a_slow_scan_does_not_delay_an_urgent_audit` checks the pause. The seed passes at that commit with the fix.
