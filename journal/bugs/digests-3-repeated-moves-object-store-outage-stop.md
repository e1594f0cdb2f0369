# digests-3: repeated moves in an object store outage stop all producers

**State:** fixed.
**Test:** `StateCapacityTest.continuesOnAnOverflowWalWhenTheRunListsAreFull`, `findings/digests/moves-stop-producers`

**Found by** the independent check of the fix of [rotation-2](rotation-2-run-lists-fixed-size-stops-producers.md). The fix of [survivors-1](survivors-1-survivor-backlog-blocks-takeover.md) caused it: the script passes before that.
With a WAL of 64 MiB, two brokers exchanged 30,000 written partitions four times, and their producers waited at 10% of the WAL.

**Cause.** Each sealed tail counts against the backlog's share of the state ring until it is uploaded.

**Not fixed.** [digests-1](digests-1-backlog-blocks-takeover-larger-broker.md) says why the change stays. Refusing such moves instead was not tried.

**Test.** It shares the expected failure of rotation-2. Its script is `findings/digests/moves-stop-producers`.

## The fix

The division of the state ring is unchanged, but a broker whose backlog has half of its share gets an [overflow WAL](../decisions/overflow-wal.md), whose ring is up to 64 times as large.
The script passed once. Without the disk space for that WAL, the limit applies as before.
