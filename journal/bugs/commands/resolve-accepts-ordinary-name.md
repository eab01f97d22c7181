# `resolve` took any name with `.conflict-` for a copy

Found by a model tester.

**Symptom.** `--keep this` on `notes.conflict-resolution.md` replaced `notes`.

**Cause.** Nothing after the marker was checked.

**Fix.** The suffix must have a site, and end with an id. A name that a user gives exactly that form still counts.

**Cost.** None.

**Test.** The case `resolve_accepts_ordinary_name`.
