# J19: an overtaken batch ends a resumed librdkafka producer

**State:** open.
**Expected-to-fail test:** `StalledProducerThreadTest.keepsTheProducerUsableAfterABatchWasOvertaken`

**Found by** the analysis in [producer-sequences.md](../decisions/producer-sequences.md). A stalled thread lets a later batch reach a partition that does not know the producer.
The earlier batch then gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal. No record is lost or acknowledged wrongly.

**Why it is open.** That analysis shows that the broker cannot refuse the later batch. These are the answers to the earlier one, from
`rd_kafka_handle_Produce_error` of 2.14.1. They were read, not run.

| Answer | Result |
|---|---|
| Store it | The records are out of order |
| Success or `DUPLICATE_SEQUENCE_NUMBER`, without storing it | An acknowledged record is lost |
| `UNKNOWN_PRODUCER_ID` | Fatal too, or the batch is sent again in a new epoch and stored out of order |
| Another permanent error | `rd_kafka_idemp_drain_epoch_bump` starts a new epoch for all partitions, so a stored batch that awaits its retry is stored twice |
| A retriable error | The partition stalls until the delivery timeout, which starts a new epoch in the same way |

Each answer that keeps the producer can break the order or the uniqueness of its records, which is worse than an error.

**Test.** `StalledProducerThreadTest.keepsTheProducerUsableAfterABatchWasOvertaken` is expected to fail.
