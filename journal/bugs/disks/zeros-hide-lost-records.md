# Zeros hide the records that an older copy of a segment lacks

- **Found by** a model's review of the [zeros after short appends](../../writing-tools.md#chunk-writes), before their release.
- **Symptom.** A node started with its current index and an older copy of a segment. It counted up to 1 MiB of absent records as stored, until a read or
  the scrub reached them. With its two peers stopped, those files gave `EIO`.
- **Cause.** The start found [lost records](f71-lost-segments-count-as-stored.md) by the length of the file alone, and those records had only overwritten zeros.
- **Fix.** The start also reads the last byte of each segment's last live record. If that is zero and the record fails its verification, the record is lost, and the
  previous one is checked. The header would not do, because a copy can end within a record.
- **Limit.** A copy that was made while the node wrote can have zeros before later records. Only a read or the scrub finds those, like other corruption.
- **Test.** `a_node_whose_older_segment_has_zeros_in_place_of_records_is_refilled` fails without the fix.
