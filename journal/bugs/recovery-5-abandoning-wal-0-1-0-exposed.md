# recovery-5: abandoning a WAL of 0.1.0 exposed aborted records

**State:** fixed.
**Test:** `StoredClusterTest.abandoningATailOfVersion1AbortsItsUploadedTransactions`

**Found by** the independent test of recovery. Under 0.1.0, a transaction's records were uploaded, and its abort marker was in a WAL
whose volume was lost during the upgrade. After `abandon-wal`, a `read_committed` consumer received 1,000 of 1,000 aborted records.

**Cause.** A `Tail` of format version 1 has no `openAtStart`. `LostTails` took the empty list for "no open transaction", and wrote no marker.

**Fix.** Before the lost WAL's holder replaces an open tail, `Version1TransactionScanner` reads the partition from its log start, and adds
the transactions that have no marker. No command or format changes. A tail does not store its version, so the scan is skipped only if
the topic has a component that version 1 lacked, or if a broker of a later release has been registered since before the WAL was created.

**Cost.** A scanned partition stays offline until its earlier tails are uploaded and all its batches are read, so `abandon-wal` can time out
while the scan continues. The command does not list the transactions that the scan finds. A cluster that never ran 0.1.0 also scans, for
topics that are older than its first producer id, if every broker has registered again since the lost WAL was created.

**Still open.** A tail that 0.1.0 had sealed by a move, and not yet uploaded, also lacks `openAtEnd`. The scan cannot tell a lost marker from
a transaction that a later tail commits, and an abort marker would then hide committed records. Such a tail gets no marker.

**Tests.** `StoredClusterTest.abandoningAnOpenTailOfVersion1AbortsItsUploadedTransactions` failed before the fix. It replaces the part of
`aTailOfVersion1ListsTheTransactionsThatAreOpenAtItsStart` for open tails. That test now covers sealed tails, and is expected to fail.

## Sealed tails

The scan now covers them too, and aborts every transaction that is open at their start. That can hide the earlier records of a transaction that
committed later, which is what `abandon-wal` documents for any transaction whose marker may be lost. Exposing aborted records is not documented.

A marker needs an offset. If the tail has fewer offsets than open transactions, it is not replaced: its range stays unreadable, and the recoverer logs why.
No test has such a tail.
