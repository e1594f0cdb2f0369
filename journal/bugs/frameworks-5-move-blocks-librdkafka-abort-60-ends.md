# frameworks-5: a move blocks librdkafka's abort for 60 s and ends the producer

**State:** open. Partly fixed.
**Expected-to-fail test:** `findings/frameworks/abort-during-move.py`

The fatal error is fixed. The delay is open.

**Found by** the independent test of frameworks. `abort_transaction()` with a batch in flight during a move blocked for 60 s, and then raised the fatal `_FENCED`.

**Cause.** Traced in the debug log of librdkafka 2.14 and in the source of a later version:

1. `rd_kafka_abort_transaction` enters `BeginAbort`, purges its queues once, and waits for the batches in flight.
2. A batch that gets `NOT_LEADER_OR_FOLLOWER` returns to the queue, but `rd_kafka_txn_may_send_msg` is false in `BeginAbort`.
   It stays there until `message.timeout.ms`, which defaults to `transaction.timeout.ms`.
3. By then the coordinator has aborted the transaction and advanced the epoch, so it refused the client's EndTxn as fenced.

**Fix.** An abort before EndTxn version 5 from librdkafka gets `INVALID_PRODUCER_ID_MAPPING` if only a timeout has advanced its epoch.
The client then sends InitProducerId with its old identity, and completes the abort. A success response would leave it with the old epoch.
Replaced instances and other clients get the same errors as before; [ledger-5](ledger-5-transaction-coordinator-power-loss-fatal-librdkafka.md) covers the other calls. The fix has no cost in speed or format.

**Tests.** `TransactionTransitionsTest.distinguishesTimeoutFromFencingInAbortWithSameEpoch` and `findings/frameworks/abort-after-timeout.py`.
`findings/frameworks/abort-during-move.py` shows the remaining delay, which Kafka has too. A lower `message.timeout.ms` shortens it, by the client's source.

**Remedies for the delay that were considered, and not implemented.** The client sends no request that reveals its abort before the batch is resolved.

| Remedy | Obstacle |
|---|---|
| A non-retriable error for the batch | It fails the transactions of producers that intend to commit |
| A success response without the append | It acknowledges unstored records |
| Moving only between transactions | Overlapping transactions can delay the move without bound |
| Forwarding the batch to the new leader | It could work, but needs a new data path between brokers |
