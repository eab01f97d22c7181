# A retired site of 0.4.0 never heard of its retirement

- **Found by** a model tester.
- **Symptom.** A site was cut off and retired, and the others were upgraded. After its link had returned, it saved every write, and none reached another site.
- **Cause.** The protocol gate opens without retired sites. The other nodes then offered only version 5, so no gossip arrived.
- **Fix.** A topology leader dials a retired site with both versions. Nodes of version 4 are still refused as dialers, because an added site of that release must not import.
- **Test.** `retired_site_of_previous_release_keeps_writing`.
