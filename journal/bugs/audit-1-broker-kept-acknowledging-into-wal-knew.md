# audit-1: a broker kept acknowledging into a WAL that it knew to be corrupt

**Found by** the independent test with recorded clients. After one flipped bit, 100 later records of another partition were never uploaded, and `abandon-wal` discarded them.

**Cause.** A flush that finds corruption was only reported and repeated. Uploads go in order, so none followed it.

**Fix.** `WriterWal` fails its writes, as for a failed volume. The partitions move to other WALs.

**Cost.** A read that was corrupt only once also replaces the WAL. Records between the damage and its detection remain part of [J34](J34-lost-volume-loses-records-not-uploaded.md).

**Test.** `WalContainmentTest.leavesAWalWhoseOwnFlushFindsACorruptFrame`.
