# storage-3: key compaction never reached the higher shards

**Found by** the independent test of the storage. Under steady load, 48 of 110 partitions got none of 298 passes.

**Cause.** The planner took the first shard with a due partition. Index updates had the same order, as a review found, so
shards that were always due stopped the retention of the others.

**Fix.** Key compaction takes the oldest pass of all of the broker's shards. A failed attempt counts as a pass, so failing
partitions take only their turn. Index updates visit the shards in a pseudorandom order: their stored time is 0 while a shard
has work left, so it cannot order them. Only a query changes.

**Cost.** Each plan visits all of the broker's partitions. A pass whose map was full now waits for the other due partitions.

**Tests.** Before the fix, the two cases of `JobFairnessTest` served 7 of 64 partitions and 11 of 32 shards.
