# Merged extended attributes block a retirement

Found by a model tester. It is not a regression.

- **Symptom.** A merge has given a file over 128 KiB of extended attributes. Its next version, with another mode, is lost with its site. `site retire` fails at its timeout with "the extended attributes of the inode would exceed 131072 bytes", and asks for another run. The file is not restored, and both temporary names stay.
- **Cause.** `copy_xattrs` sets each attribute on the replacement by an ordinary call, which `authorize_xattr_change` refuses above the limit. [The earlier fix](../merges/merged-xattrs-refuse-smaller-value.md) admits only calls that do not raise the total.
- **Open.** Exempt the calls of the retirement from the limit, or report the attributes that do not fit and keep the lost link. By the code, removing an attribute lets the next run finish.
- **Test.** `tests/cases/merged_xattrs_block_retirement.py`.
