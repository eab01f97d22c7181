# An extended attribute cannot shrink after a merge has exceeded the limit

Found by a model tester.

- **Symptom.** Once concurrent `setxattr` calls of two sites add up to over 128 KiB, replacing a value of 60 KB by one byte gives
  `ENOSPC`. `removexattr` is not limited, and nothing is lost.
- **Cause.** `authorize_xattr_change` compares the new total with the limit, but not with the current total.
- **Fix.** Only a call that raises the total is refused. It costs nothing.
- **Test.** `tests/cases/merged_xattrs_refuse_smaller_value.py`.
