# A site whose nodes were restored one after the other forked its history

**Found by** a model tester, with `staggered_restore_forks_history` and `staggered_emptying_forks_history`. The other sites differed for good, while `status` said healthy.

**Cause.** The result of a site's check against its peers stays in memory, and each new process copied it from any topology replica. The first restored node copied
it from the last old process, whose log it never got, and passed it on. So the restored site was never checked.

**Fix.** A topology replica copies the result only once it has that group's log. No other node keeps a copy: the leaders of the other shards get it with each poll.
Another tester showed that a node whose loss was accepted still passed on its result (`returned_node_verifies_accepted_loss`). So the result now names the epoch
of the topology shard, which each accepted loss raises.

**Cost.** After the check, the streams start up to one poll later. After `accept-loss` for the topology shard, the site waits for its peers as after a restart.

**Test.** The three cases.
