# pressure-1: a share group's cold reads bypass their budget, and the broker halts

**State:** fixed.
**Test:** `SharePartitionTest.chargesARunningColdReadForTheLargestBatch`

**Found by** [the independent test of the memory fixes](../reports/pressure-after-the-memory-fixes.md), before any release had share groups.

**How it showed.** Ten share groups read batches of 9 MB from a WAL, on a broker with 1.5 GiB. Cold reads took about 400 MiB of a budget of 36, and the heap ran out in 3 of 4 runs.

**Cause.** A running read was charged its requested size, as little as 256 KiB, although it returns at least one whole batch.

**Fix.** It is charged the topic's `max.message.bytes`, as Fetch does for a WAL. The tester's script then held in 3 of 3 runs, at 43 MiB.

**Cost.** With a large `max.message.bytes`, fewer reads run at once.

## After `max.message.bytes` was lowered

**Found by** a review, and confirmed by `SharePartitionTest.keepsABatchAboveTheLoweredLimitOnlyWithMemory`: an older batch of 9 MiB was kept although the budget was exhausted.

**Fix.** A result that exceeds its charge is dropped if the other reads exhaust the budget, and the repeated read is charged that size. Fetch already did so.
Charging every read for the largest batch that a WAL can store was rejected, because it would allow fewer reads at once on every topic.
