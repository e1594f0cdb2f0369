# reading-7: a stalled successor stalls its healthy predecessor

**State:** fixed.
**Test:** `WalRedundancyTest.retiresASuccessorThatStallsBeforeItOwnsAPartition`

**Found by** the design review of `d57fd0fe`, and reproduced by the independent test of replication.

**How it showed.** A successor's only volume was paused just after it had opened. No partition of the broker got an acknowledgement for 9.5 s.

**Cause.** A broker's commits resolve in one order, and a read's fence check uses both WALs. The controller retired the successor only once an audit had missed its service.

**Fix.** The writer's first stall report retires a successor that owns no partition, and the broker keeps its weight. The pause is then that of any stalled WAL.

**Check.** The test fails without the fix. The report's script `replication/stalled-successor.py` held in 3 of 3 runs: the longest gap was 1.2 to 1.3 s.

**Not done.** Leaving the successor out of the fence check would remove that pause too. It receives partitions within milliseconds of its opening, so the window is short, and the change would need a new proof of the dual write.
