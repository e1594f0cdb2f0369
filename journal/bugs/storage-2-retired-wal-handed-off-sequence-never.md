# storage-2: a retired WAL handed off a sequence that was never stored

**Found by** the independent test of storage. A producer had eight batches in flight when its broker's volume stalled. The next
owner acknowledged two that it never stored.

**Cause.** Truncation could undo only the five batches of a producer's entry, so the next sequence stayed too high.

**Fix.** When a batch displaces an unconfirmed one, `PartitionState` keeps a copy of the entry until the confirmation, as it did for
markers. An entry that truncation has emptied still recognizes its confirmed sequences. Delaying the sixth batch would also work,
but would block the connection's other partitions.

**Cost.** About 120 bytes of heap for each unconfirmed batch beyond a producer's fifth. Stock clients send none.

**Test.** `DuplicateEvidenceTest.undoesAnyNumberOfUnconfirmedBatches`.
