# design-1: An index update exceeded the size of a command

**State:** fixed.
**Test:** `MirrorTest.storesTheIndexUpdateOfAShardOfAMillionCompactedPartitions`

An index update replaces its shard's root object, so its result lists every partition of the shard, at 80 to 120 bytes each. With a
million compacted partitions in 32 shards, that and the usage changes exceeded the 4 MiB of a command. The leader refused the result at
every attempt, and the shard's folding and retention stopped.

The result cannot be applied in parts: until its last part, the index would refer to two root objects, and a failed attempt could
delete neither. Staging the parts in the controller's state would need a new table in every snapshot. The leader instead compresses a
job's result that exceeds the limit, from feature level 2. That halves the test's 4.5 MB, so the limit remains, at about two million such partitions in 32 shards.
