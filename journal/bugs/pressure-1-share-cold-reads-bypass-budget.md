# pressure-1: a share group's cold reads bypass their budget, and the broker halts

**State:** fixed.
**Test:** `SharePartitionTest.chargesARunningColdReadForTheLargestBatch`

**Found by** [the independent test of the memory fixes](../reports/pressure-after-the-memory-fixes.md), before any release had share groups.

**How it showed.** Ten share groups read batches of 9 MB from a WAL, on a broker with 1.5 GiB. Cold reads took about 400 MiB of a budget of 36, and the heap ran out in 3 of 4 runs.

**Cause.** A running read was charged its requested size, as little as 256 KiB, although it returns at least one whole batch.

**Fix.** It is charged the topic's `max.message.bytes`, as Fetch does for a WAL. The tester's script then held in 3 of 3 runs, at 43 MiB.

**Cost.** With a large `max.message.bytes`, fewer reads run at once. Batches from before that setting was lowered can still exceed their charge.
