# Revival uses replaced link

Found by a model tester.

- **Symptom.** A writer removes two public links and writes to the private one. A racing site removes that link and renames a file
over a public one. The write returns in the public directory.
- **Cause.** `get_revived_link` ignores the live links for a replacement. Suggested fix: use them if no link remains.
- **Fix.** No name is guessed any more. The merge [restricts the file](../../private-directories.md) instead.
- **Test.** `revival_uses_replaced_link`.
