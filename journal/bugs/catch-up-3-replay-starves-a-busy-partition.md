# catch-up-3: beside a replay, the consumer of a busy partition never catches up

**State:** fixed.
**Test:** `ReadSharingTest`, `EntryDetailsTest.measuresTheIngestBeyondTheSizeOfTheResponses`

**Found by** reading, and then reproduced. With the rate limit at its floor and an unlimited replay of 200 partitions, a default Java consumer read 2.4 MB/s of a partition that received 14 MB/s.

**Cause.** Reads waited for the limit in arrival order, so every partition got the same rate.

**Fix.** They are served in proportion to twice their partition's ingest, plus an equal part of the minimum rate. The consumer then read 28 MB/s, in one run. See [the decision](../decisions/lagging-consumers.md#a-busy-partition-beside-a-replay).
