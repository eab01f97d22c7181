# Where the time goes at full size

**Question.** Does the whole firm's load hold on five sites of 40 machines, and if not, what do the machines do meanwhile? One machine cannot
answer that. With three nodes for each site, all work competes for the same processors, and no shard waits for a slower machine.
