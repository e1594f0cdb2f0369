# connectors-4: ShareFetch responses exhaust direct memory

**State:** fixed.
**Test:** `DataPathLimitsTest.boundsTheCopiesOfOneBatchForShareConsumersThatStopReading`, `SharePartitionTest.acquiresNoLargeBatchWhileTheResponseMemoryIsExhausted`

**Found by** a tester of the share groups. 1,600 workers each waited for one record, one batch of 1 MB arrived, and they read their sockets 2 s late. The broker ran out of direct memory and halted.

**Cause.** Each worker gets a copy of the whole batch, and a first batch needed no memory, as in [saturation-1](saturation-1-slow-replays-halt-a-broker.md). A copy was also charged only at its socket,
while one batch completes all waiting fetches in one task.

**Fix.** A response is charged from its allocation. A fetch whose first batch does not fit acquires nothing, and tries again every 100 ms until its `max.wait.ms`.

**Script.** `share-fan-out-halts-broker.py` of the bug reports: held in 1 of 1 runs. All 1,600 workers got the batch, with a peak RSS of 667 MiB.
