# The `chmod` that lifted a restriction published a racing write

**Found by** a model tester. A merge had restricted a file to mode 600. One site ran `chmod 644` while another saved more text, and all ended with mode 644.

**Cause.** Both orders of [that race](widened-access-publishes-racing-write.md) took the assigned mode for the one that the writer had seen. A restriction is no part of it.

**Fix.** They use the mode that users see.

**Cost.** A write to a restricted file carries its ownership. A `chmod` does not publish such a file while another site saves to it.

**Test.** `lifted_restriction_publishes_racing_write`.
