# recovery-5: abandoning a WAL of 0.1.0 exposed aborted records

**State:** open.
**Expected-to-fail test:** `StoredClusterTest.aTailOfVersion1ListsTheTransactionsThatAreOpenAtItsStart`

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
