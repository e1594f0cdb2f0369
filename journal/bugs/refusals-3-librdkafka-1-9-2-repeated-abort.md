# refusals-3: librdkafka 1.9.2 repeated an abort forever

**Found by** the independent check of the fixes of [invariants-1](invariants-1-committed-transaction-lost-records-passed-retries.md) and [invariants-4](invariants-4-abort-after-coordinator-move-ended-librdkafka.md), the second of which caused it.

**Cause.** After `INVALID_PRODUCER_ID_MAPPING`, versions before 2.0 send EndTxn again instead of InitProducerId.

**Fix.** Their aborts get the original error, as from Kafka, also after a transaction's timeout. It is fatal, so the application replaces the producer.

**Tests.** `SequenceRestartTest.sendsLibrdkafka1NoErrorAfterWhichItRepeatsTheAbortForever` and `findings/refusals/abort_never_completes.py`.
