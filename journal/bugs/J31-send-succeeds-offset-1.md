# J31: a send succeeds with offset -1

**State:** client defect.
**Expected-to-fail test:** `DuplicateEvidenceTest.returnsOffsetOfRetryBeforeTheLastFiveBatches`

**Found by** the [independent check](../reports/independent-check.md), in four librdkafka sends. Each record was stored once.

| Cause | State |
|---|---|
| A change of owner kept 64 batches for all producers of a partition together, so late Java retries on a busy partition found no offset | Fixed within a budget: it also keeps the batches of the owner's last 2 s, up to 4,096 |
| librdkafka acknowledges a queued batch when its successor succeeds | Open. It sends no further request for that batch, so no response can carry the offset |
| A retry is older than the last five batches, without a change of owner | Open. The protocol does not say which responses a client has read, so the partition would need the offset of every batch |

Answering all of librdkafka's batches with `DUPLICATE_SEQUENCE_NUMBER`, as for a [resumed producer](../decisions/producer-sequences.md), would
suppress its inference. That was not tried: every successful Produce would count as an error in clients and proxies.

**Cost.** Up to 16 MiB of heap per broker for 15 minutes after a change of owner, enforced once a second, and up to three more passes
over the producers of a partition with 64 or more batches at its first append.

**Tests.** `DuplicateEvidenceTest.keepsOffsetsOfAllRecentProducersAcrossMovesWithinTheBudget`.
`returnsOffsetOfRetryBeforeTheLastFiveBatches` is expected to fail.

## Why no design returns every offset

Offset -1 means "unknown" in the protocol, and the record is stored once, so the answer is incomplete and not wrong. These arguments hold for any stored format.

- **librdkafka's inference.** The client completes the batch without any request or response for it. Only the error code of every other response could prevent that.
- **An old retry.** The client does not say which responses it has read, and has no limit for its retries. The offsets of a producer's batches depend on the other producers' traffic,
  so they take at least one bit for each batch, and no bounded state has them all. The log has them, but retention and compaction remove batches while their producer is known.
  A search of the log would also make the response depend on the object store, which [was removed](../decisions/sequence-policy.md) because it caused comparison-3, comparison-4 and J54.
- **Kafka's refusal** makes Java resend the stored batch in a new epoch, and ends librdkafka. It is now the answer only for the clients that
  [may reuse sequences](pipelines-1-sarama-before-1-48-lost-acknowledged.md), where a success could be wrong.
