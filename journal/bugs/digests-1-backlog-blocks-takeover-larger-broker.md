# digests-1: a backlog blocks the takeover of a larger broker

**State:** fixed.
**Test:** `StateCapacityTest.continuesOnAnOverflowWalWhenTheRunListsAreFull`, `findings/digests/backlog-blocks-uneven-takeover`

**Found by** the independent check of the fix of [rotation-2](rotation-2-run-lists-fixed-size-stops-producers.md), which brought back this part of [survivors-1](survivors-1-survivor-backlog-blocks-takeover.md).
With a WAL of 64 MiB, 4,917 partitions stayed offline until the object store's outage ended.

**Cause.** A backlog leaves room for only twice the survivor's own partition state.

**Not fixed.** Partition state, run lists and sealed tails share half of the state ring. Three divisions of it were tried, and each stops something first:
the original one a takeover (survivors-1), the second producers (rotation-2), and the third the cases of digests-1 to -3.
The third stays. The original one failed after a single kill among equal brokers, and retired a WAL without any outage ([survivors-3](survivors-3-survivor-used-coordinators-reserve-retired-wal.md)).
With the default WAL, 38 million tiny records on 60,000 partitions filled it to 94% without reaching this limit.

**Test.** It shares the expected failure of rotation-2. Its script is `findings/digests/backlog-blocks-uneven-takeover`.

## The fix

The division of the state ring is unchanged, but a broker whose backlog has half of its share gets an [overflow WAL](../decisions/overflow-wal.md), whose ring is up to 64 times as large.
The script passed once. Without the disk space for that WAL, the limit applies as before.
