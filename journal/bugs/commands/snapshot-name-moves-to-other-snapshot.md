# The name of a snapshot moved to another one

**Found by** a model tester, with `snapshot_name_moves_to_other_snapshot`.

**Symptom.** When `nightly` expired, `nightly.conflict-munich` became `nightly`.

**Cause.** The suffix was derived at each listing.

**Fix.** Each job with a snapshot event first stores the derived names. That also covers the clashes that 0.4.0 has merged.

**Cost.** A site that merges the later snapshot only after the earlier one has ended shows it without a suffix.

**Test.** The case.
