# history-9: partitions that waited for an object blocked another of their Fetch

**Found by** the independent test of the history. In an outage, 16 waiting partitions kept a moved partition's record from their consumer.

**Cause.** Each running or failed read counted 1 MiB against its session's 16 MiB, and a failed one passed its share to its own retry.

**Fix.** A failed read releases its memory at once. A session has separate accounts for reads of WALs, reads of objects, and retries
of the latter, and the oldest failure is retried first. See [core-8](core-8-replays-waited-objects-stopped-other-consumers.md).

**Cost.** A session can hold three shares instead of one, within the broker's budgets.

**Test.** `ColdReadBudgetTest.readsASealedTailWhileOtherPartitionsWaitForObjects` failed before the fix, also with batches of at most 1 MiB.
