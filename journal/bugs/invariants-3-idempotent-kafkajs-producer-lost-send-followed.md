# invariants-3: an idempotent KafkaJS producer lost the send that followed a failed one

**State:** fixed.
**Test:** `SequenceRestartTest.refusesReusedSequenceAfterTheStoredBatchIsDeleted`

The comparison now uses [the partition's own record of its batches](../decisions/sequence-policy.md), so a deletion or compaction does not affect it.
A reused sequence with equal keys, values and headers equals a retry. That is the client's defect, which [the compatibility page](../../docs/reference/compatibility.md#defects-of-clients) lists.

## Up to 0.3.0

**Found by** the [independent check of clients' records](../reports/invariants-reused-sequences-and-classic-groups.md). After a call had failed although its batch was stored, the next call
with the same record count resolved with that batch's offset, and was not stored. Kafka 4.4 does the same.

**Cause.** After a failed request, KafkaJS 2.2.4 reuses the sequences of all its partitions. The partition took equal sequences for proof of a retry.

**Fix.** The comparison with the stored batch that [pipelines-1](pipelines-1-sarama-before-1-48-lost-acknowledged.md) added for Sarama applies to every client that may reuse a sequence.
Other records get a sequence error, and an unreadable batch gets `REQUEST_TIMED_OUT`. [Idempotent producers](../../docs/reference/producers.md#reused-sequences)
has the rule. It also covers the unknown clients of [clients-1](clients-1-new-records-acknowledged-old-duplicates.md), and Sarama without a name. No format changes.

| Rejected option | Reason |
|---|---|
| Append the new batch with the used sequence | A delayed request with the earlier batch would then differ from the stored one, and be stored twice |
| Refuse a batch whose stored records are gone | A true retry would fail, and franz-go would store it twice |
| Compare the retries of Java and librdkafka too | Outside transactions they reuse no sequence, and each takeover would read all their retried batches |

**Cost.** KafkaJS never advances a refused sequence, so its calls to that partition fail until the application creates a new producer. That was already so with another record count.
A compared retry takes a copy, which is charged to the request memory, and one read, for which its response and those behind it wait up to 5 s.
If the stored batch is only in the object store, such a retry gets no success during an outage of that store. New batches are unaffected.

**What remains.** A reused sequence still passes for a retry if the keys, values and headers are equal, or if the stored batch is deleted or compacted.
In the first case the request equals a KafkaJS retry. The second needs a checksum of each batch in the producer's entry, which has no free field.

**Tests.** `SequenceRestartTest.distinguishesReusedSequenceFromRetryWithNewTimestamps`, `timesOutUntilTheStoredBatchIsReadable`,
`refusesRestartOfUnknownClientWithinTheLastFiveBatches` and `acknowledgesNoEarlierSequenceOnceAnUnknownClientHasReusedOne` fail without the fix.
`findings/invariants/kafkajs_send_after_refusal.py` and `kafkajs_send_after_failure.py` exit with 0.
`refusesReusedSequenceAfterTheStoredBatchIsDeleted` and `refusesFirstReusedSequenceOfUnknownClientWithoutAKnownOffset` are expected to fail.

Two tests changed. `acknowledgesNoEarlierSequenceOnceAnUnknownClientHasReusedOne` sent its last batch in a fenced epoch, so it could never get a sequence error; it now stays in one epoch.
The client of `DuplicateTimestampTest` that retries with new timestamps during an outage now gives Java's software name, and has the same assertions.
