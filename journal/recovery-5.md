# recovery-5: abandoning a WAL of 0.1.0 exposes aborted records

**Found by** the independent test of recovery. **Open; no fix has been tried.** Under 0.1.0, a transaction's records were uploaded,
and its abort marker was in a WAL whose volume was lost during the upgrade. After `abandon-wal`, a `read_committed` consumer
received 1,000 of 1,000 aborted records.

**Cause.** A `Tail` of format version 1 has no `openAtStart`. `LostTails` takes the empty list for "no open transaction", and writes no
marker. By reading, later tails inherit the omission until each transaction that began under 0.1.0 has its marker uploaded.

**A possible fix.** Derive the open transactions from the batch headers of the uploaded extents, and pass them in a new component
of `AbandonWal`. Two things make that hard. Once the state has been stored again, an unknown list equals an empty one, so every
lost tail would need the scan. And the index does not record where an open transaction began, so the scan has no lower bound
but the log start, and it would make `abandon-wal` depend on the object store.

**Test.** `StoredClusterTest.aTailOfVersion1ListsTheTransactionsThatAreOpenAtItsStart` is expected to fail.
