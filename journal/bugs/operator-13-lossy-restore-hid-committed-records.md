# operator-13: a lossy restore hid committed records

## Finding

The independent test of the operator's tools lost a commit marker that was still in the WAL. The restore listed the
transaction's 1,000 records as recovered, and a `read_committed` consumer got none.

## Cause

The restore reused `abandon-wal`, which writes abort markers. The documented rule of a restore is the opposite.

## Fix

The restore sets `OpenTransaction.committedIfLost` in its snapshot, and `LostTails` then writes a commit marker. Writing no
marker would have stopped key compaction at that transaction forever. The report lists each such transaction.

## Cost

The outcome is unknown, so the uploaded records of an open or just aborted transaction become visible too. A node of an
earlier release ignores the flag, and aborts.

## Test

`QuorumRestoreTest.aRepeatedLossyRestoreReportsTheLossAndKeepsATransactionWithoutItsMarker`.
