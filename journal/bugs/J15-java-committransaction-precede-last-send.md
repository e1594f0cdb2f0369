# J15: Java's `commitTransaction()` can precede the last `send()`

**State:** client defect.
**Expected-to-fail test:** `CommitWithoutFlushTest.commitsWhenEndTxnPrecedesLastRecord`

**Found by** the project's transaction tests on a loaded host; see [history-checker.md](../decisions/history-checker.md).

**Cause.** The sender thread calls `nextRequest(accumulator.hasIncomplete())`. If the application sends and commits between the two calls, EndTxn precedes the record.

## No earlier record in the transaction: fixed

The commit got the fatal `INVALID_TXN_STATE`. But this client sends EndTxn only after a `send()` or `sendOffsetsToTransaction()`, so a commit without an ongoing
transaction is evidence of the race. It now gets `COORDINATOR_LOAD_IN_PROGRESS`, once per connection and epoch. The client checks for incomplete batches
again before it retries, and so sends the records first. A commit that is really invalid gets its error one retry (100 ms) later.

**Test.** `CommitWithoutFlushTest.commitsWhenEndTxnPrecedesAllRecords`, which fails without the fix.

## After earlier records: open

EndTxn has only the transactional id, the producer's id and epoch, and the outcome. It is identical to the EndTxn of a complete transaction.

| Option | Why not, from the source of 4.4.0 |
|---|---|
| Delay the commit until the record arrives | `Sender.maybeSendAndPollTransactionalRequest` sends no batch while EndTxn is in flight |
| Advertise `transaction.version` 1 | AddPartitionsToTxn precedes EndTxn only for a new partition, and KIP-890's fencing would be lost |
| Refuse the first EndTxn of every commit | This would close the race. But every retry path sets `isRetry`, for which the sender sleeps `retry.backoff.ms`. Each commit of every Java producer, also of those that flush, would take over 100 ms instead of a few |

**Test.** `CommitWithoutFlushTest.commitsWhenEndTxnPrecedesLastRecord`, expected to fail.
