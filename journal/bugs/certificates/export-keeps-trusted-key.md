# An export of a plain client left root trusted

Found by a model tester.

**Symptom.** A machine was demoted by an export over its directory, and its mounts still trusted root.

**Cause.** The export removes nothing, and a mount prefers the trusted key.

**Fix.** Such an export is refused.

**Cost.** None.

**Test.** The case `export_keeps_trusted_key`.
