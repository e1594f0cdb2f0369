# pipelines-1: Sarama before 1.48 lost acknowledged records after a move

**State:** the loss is fixed. The failed sends after a change of home are a client defect.
**Test:** `SequenceRestartTest.refusesFirstReusedSequenceOfUnknownClientWithoutAKnownOffset`, `ProduceForwarderTest.refusesAnUncomparedDuplicateOnlyIfItsClientMayReuseSequences`

With a [home](../decisions/home-brokers.md), the idempotent `AsyncProducer` of 1.45.2 does not retry after a move or the failure of another broker, and `HomeBrokerTest` showed no failed send. When its home exited, about 2,000 sends failed and none was lost.
The restart of [a single Kafka broker](../reports/client-defects-on-kafka.md) fails as many, and lost 2 acknowledged records.

**Found by** the independent test of clients and connectors. One move lost 15 to 39% of an idempotent `AsyncProducer`'s records, and the loss did not end. Kafka lost 2%.

**Cause.** Those versions send the records that they buffered during a retry with sequence 0, and keep old sequences in a new epoch. The partition took them for retries.
`RetryTracker` made each sequence error retriable, which started another retry.

**Fix.** `SaramaSequenceGuard` takes a changed batch at sequence 0 as evidence of that defect. It then answers the producer's apparent duplicates and gaps with a
sequence error, which Sarama reports without a retry.

| Versions 1.38.1, 1.45.2 and 1.46.3, one run | Acknowledged | Lost | Stored twice | Failed |
|---|---|---|---|---|
| One move of 12 partitions | 74,667 | 0 | 0 | 36 |
| Five kills | 302,086 | 0 | 4 | 13,671 |

Version 1.62.0 had no failure in either run.

A reused sequence above 0 is found by [a comparison with the stored batch](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md).

**What remained,** until the last section's fix. With its own `ClientID` and a `Version` below 2.4, Sarama sends no name. Until its connection has shown a reuse, a reused sequence above 0
whose offset the partition no longer has still passes for a retry. It cannot be refused for every client, since others resend a batch after a sequence error,
and would store it twice. The four duplicates were not traced; these versions form new batches after a disconnect.

**Tests.** `SequenceRestartTest.acknowledgesNoEarlierSequenceOnceSaramaHasReusedOne`, and an expected failure beside it.

## A reused sequence above 0

With Sarama 1.45.2 and the default `ClientID`, one of six runs of `sarama-moves.py` lost 1 of 38,478 acknowledged records ([report](../reports/retries-resent-batches.md)).

**Cause, by reading.** That run has no trace. Each failed send raises the epoch and resets the sequences of all partitions. A queued record keeps its sequence,
and `produceSet.add` gives it the new epoch. It is retried as a gap until new records have used that sequence, and then passes for a retry.
The guard is inactive if the failed send went to another broker.

**Fix.** `AppendTimeLookups` compares Sarama's apparent duplicates with the stored batches, and a difference activates the guard. It ignores timestamps,
which Sarama renews after a disconnect. A duplicate whose offset is unknown gets a sequence error, as on Kafka.

**Cost.** For all versions of Sarama, a retry of a stored batch takes one read, and gets a retriable error if that is unreadable. One whose offset is unknown fails although it is stored.

**Tests.** `SequenceRestartTest.refusesSaramaSequenceFromAnEarlierEpoch` and `acknowledgesSaramaRetryWithNewTimestamps`.

## Sarama without a name

**Cause.** A batch from before the last five has no hash, and every client but a recognized Sarama got a success for it. Kafka refuses that batch, so this loss was ours.

**Fix.** Every client that may reuse the sequence gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. The earlier objection, that a true retry would then be resent and stored twice, needs
a client with over five unanswered batches on one partition. Sarama has one, KafkaJS takes a lock for each broker, and a home forwards at most five of a client's own.
A client with more has the same problem on Kafka.

The owner cannot decide this for a forwarded batch. A home gives its own sequences to batches without idempotence, has any number of those in flight, and needs their success.
So the owner's answer is unchanged there, and the home replaces it if the sequence was the client's. A home of 0.4.0 does not.

| Rejected option | Reason |
|---|---|
| A retriable error without end | It could cause no duplicate, but a client without a retry limit would stall, and Sarama reuses more sequences after each such error |
| Recognize Sarama by its request versions | KafkaJS has the same ones, and the next unknown client would still lose records |

**Cost.** For those clients, a true retry fails although it is stored, if it is older than five batches or its producer was evicted. No format changes. Sarama itself was not run again.
