# ledger-5: a transaction coordinator's power loss was fatal for a librdkafka producer

**State:** open. See the proof below.
**Expected-to-fail test:** `LibrdkafkaTimeoutTest.abortsAndContinuesAfterALateCommit`, `findings/ledger/silent_coordinator_fences_producer.py`

It stays open for a commit. No broker can end the wait of 60 s.

**Found by** the independent test of recorded clients. `commit_transaction()` took 60 s, and then failed with `_FENCED`.

**The wait,** from the source of librdkafka 2.14.1:

1. EndTxn uses the logical broker `txn_coord`, which has its own connection. Only a transport error, the request's timeout or a new node name ends that.
2. Only `rd_kafka_txn_coord_set` changes the name. Its callers handle responses of the old coordinator, or FindCoordinator.
3. FindCoordinator is sent after such a response or a timeout, when that connection is down, or to acquire a producer id. The commit has flushed all
   batches, so no Produce response can start the last.
4. Metadata does not reach it: `rd_kafka_metadata_decommission_unavailable_brokers` ends only learned brokers, and `rd_kafka_broker_decommission` resets
   the group's coordinator, but not the transaction's. A rebootstrap only adds brokers.

So no response of a live broker has an effect before `socket.timeout.ms`, which defaults to 100 ms less than `transaction.timeout.ms`.
Extending the transaction after a takeover would break its timeout, and stall `read_committed` consumers of a producer that is gone.

**Fix, for the other calls.** As for the abort of [frameworks-5](frameworks-5-move-blocks-librdkafka-abort-60-ends.md), librdkafka gets `INVALID_PRODUCER_ID_MAPPING` if only a timeout has advanced
its epoch, now also for AddPartitionsToTxn and AddOffsetsToTxn. The application aborts and continues. A replaced instance is still fenced.

**What remains,** by reading. A timeout between AddOffsetsToTxn and TxnOffsetCommit is still fatal.

**Undone, for the commit.** The same error let its producer continue too, but it can be a wrong answer. A delayed AddPartitionsToTxn of a closed connection can open an empty
transaction after a commit whose response was lost. If the commit's retry then takes a whole transaction timeout, the application would be told to abort a committed transaction.

**Tests.** `LibrdkafkaTimeoutTest` fails without the fix, and its `abortsAndContinuesAfterALateCommit` is expected to fail. `findings/ledger/silent_coordinator_fences_producer.py` still shows the wait.
