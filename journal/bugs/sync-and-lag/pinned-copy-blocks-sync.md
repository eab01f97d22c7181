# `sync` waited for a third site after a conflict copy was pinned

Found by a model tester.

**Symptom.** A save by rename beside an incomplete conflict copy stopped the saving site's position until the copy's writer was reachable.

**Cause.** A pin publishes the version as an attachment of the pinning site.

**Fix.** If that version is still in the queue of its writer, that queue alone answers for it, and repeats its running plan. Dropping the attachment
instead would lose a version that the site had skipped before the pin arrived.

**Cost.** One search of a queue for each pin. A pin still waits if the writer's version is in a backlog beyond its queue, or was imported.

**Test.** `sync_does_not_wait_for_the_version_of_a_third_site_that_its_origin_has_renamed`; the case `pinned_copy_blocks_sync`.
