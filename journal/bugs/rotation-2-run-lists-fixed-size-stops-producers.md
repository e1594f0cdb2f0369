# rotation-2: the run lists' fixed size stops producers long before the WAL is full

**State:** open. Partly fixed.
**Expected-to-fail test:** None: what remains is a pause, which `findings/rotation/run-lists-stop-sole-survivor` measured

**Found by** the independent check of the fix of [survivors-1](survivors-1-survivor-backlog-blocks-takeover.md), which caused it. In an object store outage, small batches on 30,000 partitions
were refused at 60% of a WAL of 64 MiB.

**Cause.** The 32 bytes for each written partition took 46% of the run lists' eighth of the ring, while most of the partition state's third was unused.

**Fix.** The packed runs have the whole eighth again, which also bounds the heap. The rest of the backlog's state may use the part of the third that is not reserved.
Twice the broker's partition state is reserved, up to the whole third, for the takeover of a broker of the same size. The bound of [rotation-1](rotation-1-sealed-tails-run-lists-together-exhaust.md) covers this.
The script reaches 96% of the WAL, as before the fix of survivors-1.

**Cost.** Backlog state beyond 9/64 of the ring counts against the third, and in the state that the broker reports to the controller. Beside such a backlog, a takeover that
more than doubles the broker's state can be refused in part until an upload.

**What remains.** A broker with over 1/6 of the ring in partition state reserves the whole third, so its producers stop as early as before. That is the script's case `KILL_COUNT=2`.
Its 60,000 partitions need about 0.23 of the ring for the run lists of a full WAL, which with the third exceeds the half. Giving up the reserve would bring back survivors-1.

**Tests.** `StateCapacityTest.acceptsRunListsBeyondAnEighthWhileThePartitionStateLeavesRoom` and `findings/rotation/run-lists-stop-appends-early`.
`findings/rotation/run-lists-stop-sole-survivor` is expected to fail.

## With overflow WALs

The broker now continues on an [overflow WAL](../decisions/overflow-wal.md). The script fills the run lists within 3 s of the outage's start, before that WAL exists, so its request still exceeds its 10 s.
With a timeout of 60 s, all 900,000 records were acknowledged. Four requests waited for 1.3 to 8.6 s on an overloaded machine, while the volume was created and 60,000 partitions moved.
What remains is that pause.
