# Transaction coordinator

**Problem.** Kafka's coordinator is Scala and tied to its replica manager, so it cannot be embedded as the group
coordinator is. Ours must also stay correct while partitions move far more often than in Kafka.

These choices come from reading Kafka 4.4.0's source. Their total is timed in [transaction-latency.md](transaction-latency.md).

| Question | Options | Choice |
|---|---|---|
| A request arrives while markers are in flight | Answer `CONCURRENT_TRANSACTIONS`, as Kafka does; or wait in the broker | Wait up to 1 s, since the error costs a backoff in every back-to-back transaction |
| When state changes in memory | After the write is durable, refusing concurrent requests; or at the append | At the append. Every answer and marker waits for a WAL ticket, which also proves ownership |
| A marker is delayed or repeated | Compare coordinator epochs, as Kafka does; or number the transactions | Number them in the marker's coordinator epoch field. Before KIP-890 the producer epoch does not change, so a repeated marker from the same coordinator could end the next transaction |
| Record format | Kafka's `TransactionLogValue`; or our own | Our own. Kafka's lacks the previous epoch, which a retry after failover needs, and the marker number. Cost: Kafka's formatter cannot print the topic |
| Too many transactional ids | Refuse new ones; or expire idle ones early | Expire the least recently updated above `transaction.state.max.bytes` |

## Early aborts

Both were found by reading, during the search for another failure in [transaction-latency.md](transaction-latency.md).
Each test in `TransactionShardTest` fails with its fix reverted.

| Bug | Fix | Test |
|---|---|---|
| The waiters of one WAL ticket complete in any order. If a transaction's prepared record was handled before its ongoing record, the latter started a timer that nothing cancelled, and that timer aborted the id's next transaction early | Only the id's latest record starts a timer or markers | `leavesNoTimerOfTransactionThatBeginsAndEndsInOneTicket` |
| The remaining time came from the wall clock, so a forward jump between the append and its confirmation aborted the transaction at once | A new transaction gets its whole timeout on the monotonic clock. Only a loaded one uses the wall clock, clamped to the timeout | `ignoresWallClockJumpForTransactionThatItBegan` |

## Bugs in the group coordinator's log

| Bug | Fix | Test |
|---|---|---|
| For the same reason, a lower high watermark replaced a higher one, and the last commit waited for the next write or its timeout | Report the partition's high watermark, not the batch's end | `ConsumerGroupTest.acknowledgesEveryCommitOfAConcurrentBurst` |
| A full WAL answered `NOT_COORDINATOR` at once, which made librdkafka reorder asynchronous commits | Wait up to 1 s for capacity | `CoordinatorBackpressureTest` |
