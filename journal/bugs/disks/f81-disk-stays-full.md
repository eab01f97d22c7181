# `status` kept reporting a full disk

Found by a model tester.

**How it showed.** 40 s after another program had freed the space, `status` was degraded and `ok-to-stop` refused.

**Cause.** Only a write or a removed segment cleared the flag.

**Fix.** While the flag is set, the node checks each second whether the free space has grown.

**Cost.** None.

**Tests.** `a_full_site_reads_remote_data_and_notices_when_space_is_freed`; the case `disk_stays_full_in_status`.
