# saturation-8: one slow broker moved partitions between healthy ones

**State:** fixed.

**Test:** `MoveCountTest.movesFewPartitionsForAHalvedWeightAndItsRefill`.

**Found by** the saturation tests: with one of 16 brokers starved for 40 s, 881 and 1,006 partitions moved, 210 and 330 of them between healthy brokers.

**Cause.** Every changed weight and every successor WAL counted as a resize. That started a full plan with a margin of 1%, which moved the noise of all estimates. A weight also scaled the partition count, so light partitions left and returned.

**Fix.** [A plan corrects only outliers](../decisions/fewer-moves.md), by their heaviest partitions, and a weight scales only the rates. The test's halving and refill took 462 moves, and now take under 100.
A few moves between healthy brokers remain on purpose: one that receives a hot partition passes smaller ones on.

**Script.** `saturation/one-slow-broker-moves-others.py` was not rerun. It needs ten idle cores, which were not available.
