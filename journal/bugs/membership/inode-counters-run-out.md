# A busy shard ran out of inode numbers within weeks

**Found by** a model tester, from reading the code.

**Symptom.** By calculation, every create and save on a shard fails for good after 31 days at 10,000 a second, with 40 shards.

**Cause.** Each save takes a number in case it becomes a conflict copy. The shards of a site divided 2^40 values, and used only one of the 4,096 slots each.

**Fix.** The higher bits of the counter select another slot of the same shard. Every release maps a slot to its shard by the remainder, so no format changes.

**Cost.** None. The numbers now last 8 years at that rate, and 116 years at 30,000 a second on 40 equally busy shards.

**Test.** `inode_numbers_last_eight_years_at_10000_commits_a_second_on_one_of_40_shards`.
