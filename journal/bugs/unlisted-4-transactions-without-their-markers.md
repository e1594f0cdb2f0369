# unlisted-4, unlisted-5: a transaction's outcome after its WAL was lost

**State:** open. Only after the loss of a whole WAL or of the mirror, which is outside the failure model; see the proof below.
**Test:** `AbandonWalTest` and `QuorumRestoreTest.aRepeatedLossyRestoreReportsTheLossAndKeepsATransactionWithoutItsMarker` check that the commands list these transactions
**Expected-to-fail test:** `LostProducerStateTest`, with one case for each of the three effects

**Found by** the comparison of the documented limits with the promises.

**No outcome is right after `abandon-wal`.** Take a transaction with uploaded records on partition A, whose WAL is lost, and a commit marker on partition B, which consumers have read.
The lost range may hold more of its records. An abort on A hides the uploaded ones, and a commit shows them without the rest, so it is partial either way. Asking the coordinator would not help,
and it stores only each id's latest marker.

**Nor after a lossy restore.** Two clusters have the same bucket if a transaction's records are uploaded, and its EndTxn is only in the WALs. It committed in one and aborted in the other.
A restore reads only the bucket, so it gives both the same result. [operator-13](operator-13-lossy-restore-hid-committed-records.md) tried the abort, which hid committed records, and the restore now keeps them.

**A retry that is stored twice** could be recognized if its original was uploaded, by rebuilding the producers' state from the objects. That was not built: the partition would stay offline while
a broker reads all its records of the retry window.
