# invariants-4: an abort after a coordinator's move ended a librdkafka producer

**State:** client defect.

The replacement below caused [promises-1](promises-1-abort-succeeded-committed-transaction.md), and now applies only if the epoch has no commit. A former coordinator
forwards AddPartitionsToTxn, so a move no longer refuses it. After a kill that loses that request, the abort is fatal, as on Kafka: it equals the abort of promises-1.

## Up to 0.3.0

**Found by** the independent test of invariants. After a scale-out, 13 of 60 aborts raised the fatal `INVALID_TXN_STATE`.

**Cause.** librdkafka sends EndTxn although no AddPartitionsToTxn has succeeded, so the coordinator still has the previous, committed transaction.

**Fix.** An abort from librdkafka gets `INVALID_PRODUCER_ID_MAPPING` instead, as in [frameworks-5](frameworks-5-move-blocks-librdkafka-abort-60-ends.md). The client completes the abort with InitProducerId,
whose new epoch also fences a delayed AddPartitionsToTxn; a success response would not. This covers a producer's first transaction too.
The abort cannot be meant for the committed transaction, since the client retries a commit after a timeout or disconnection, and allows no abort meanwhile.

**Cost.** One more request for such an abort.

**Tests.** `SequenceRestartTest.directsLibrdkafkaToANewEpochAfterAnAbortWithoutPartitions` and `findings/invariants/abort_after_coordinator_move.py`.
