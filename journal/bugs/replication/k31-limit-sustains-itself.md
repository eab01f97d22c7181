# K31: a site stayed throttled after faults at high load

**Found** in a fault run on many machines, in which the slowest site stayed below the offered rate.

**Cause**, by reading and in a unit test. Once its backlog is gone, a site admits 85% of its estimated merge capacity. The estimate
includes the fixed cost of each merge. If merges are over 85% busy at any size, each site's limit is below its peers' rate, and they lower each other.

**Fix.** After 8 s without a backlog, the limit is at least 5% above the mean rate of the peers. The sites then rise together, and
none can run away from the others.

**Cost.** Under sustained overload, a backlog returns from time to time. The run on many machines was not repeated.

**Test.** `sites_whose_merges_keep_up_do_not_hold_each_other_at_their_limits`.
