# An extended attribute cannot shrink after a merge has exceeded the limit

Found by a model tester.

- **Symptom.** Once concurrent `setxattr` calls of two sites add up to over 128 KiB, replacing a value of 60 KB by one byte gives
  `ENOSPC`. `removexattr` is not limited, and nothing is lost.
- **Cause.** `authorize_xattr_change` compares the new total with the limit, but not with the current total.
- **Open.** No fix has been tried. It could refuse only a call that also raises the total.
- **Test.** `tests/cases/merged_xattrs_refuse_smaller_value.py`.
