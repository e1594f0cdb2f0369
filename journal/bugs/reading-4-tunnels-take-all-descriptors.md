# reading-4: clients and tunnels take all file descriptors

**State:** fixed.
**Test:** `DescriptorBudgetTest`

**Found by** a review of 0.4.0, and reproduced by an independent tester. With a limit of 4,096 files, 2,050 KafkaJS producers made their home stop answering.
Once, its first flush could not unpack the zstd library, which then failed until a restart.

**Cause.** Client connections and tunnels each had the whole limit, less the reserve.

**Fix.** They share one budget, and new clients are refused before the tunnels of admitted ones. zstd is loaded at the start.
Idle tunnels stay open, because the owner keeps a connection's lost ranges and retry history in its tunnel. A client therefore still takes a descriptor for each owner that it has used.

**Script.** `routing/tunnel-descriptors.py` of the bug reports held in one run, with at most 2,322 descriptors. 413 of the 2,050 producers could write, against 524 before.
