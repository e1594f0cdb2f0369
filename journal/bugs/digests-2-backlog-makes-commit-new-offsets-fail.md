# digests-2: a backlog makes a commit of new offsets fail

**State:** fixed.
**Test:** `StateCapacityTest.continuesOnAnOverflowWalWhenTheRunListsAreFull`, `findings/digests/backlog-refuses-offsets`

**Found by** the independent check of the fix of [rotation-2](rotation-2-run-lists-fixed-size-stops-producers.md), which caused it. It needs an object store outage and a takeover, and was seen with a WAL of 64 MiB.

**Cause.** A full backlog and the takeover count as 61/192 of the state ring, and new offsets are refused from 60/192 with `INVALID_COMMIT_OFFSET_SIZE`.

**Not fixed.** [digests-1](digests-1-backlog-blocks-takeover-larger-broker.md) says why the change stays. A retriable error for this case was not tried.

**Test.** It shares the expected failure of rotation-2. Its script is `findings/digests/backlog-refuses-offsets`.

## The fix

The division of the state ring is unchanged, but a broker whose backlog has half of its share gets an [overflow WAL](../decisions/overflow-wal.md), whose ring is up to 64 times as large.
The script passed once. Without the disk space for that WAL, the limit applies as before.
