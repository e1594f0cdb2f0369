# interop-7: an idempotent retry was stored twice after a change of the topic's settings

**State:** fixed.
**Test:** `SequenceRestartTest.acknowledgesRewrittenRetryAfterTheFirstBatchIsDeleted`

The checksum in [the partition's own record of its batches](../decisions/sequence-policy.md) now covers the uncompressed records and the base timestamp, which no topic setting changes.

## Up to 0.3.0

**Found by** the independent test of clients and connectors. The response to a producer's first batch was lost, and `compression.type` or
`message.timestamp.type` changed before the retry. franz-go stored the record twice, and Sarama reported a sequence error for it.

**Cause.** The fixes of [clients-1](clients-1-new-records-acknowledged-old-duplicates.md) and [pipelines-1](pipelines-1-sarama-before-1-48-lost-acknowledged.md) take another checksum at sequence 0 for a restart of the
sequences. That checksum covers the batch as the broker rewrote it, so it also depends on the codec, its level and library, and the timestamp type.

**Fix.** Before such a refusal, `AppendTimeLookups` reads the stored batch. With the same base timestamp and the same CRC of the uncompressed records,
the batch is a retry. The stored checksum and all formats are unchanged, so moves, takeovers and the previous release need nothing new.
If the read fails or takes over 5 s, franz-go gets `REQUEST_TIMED_OUT`. Sarama still gets the sequence error, because a retriable one makes
its versions before 1.48 reuse more sequences.

| Rejected option | Reason |
|---|---|
| Store a checksum of the uncompressed records, or the client's own | Recovery rebuilds the producer's entry from batch headers, and neither they nor the WAL's entries have a free field |
| Store only the base timestamp and record count | New records with the same timestamp would be acknowledged and not stored |
| Take a batch for a retry if the stored one is gone | After retention, a restart would lose records again |

**Cost.** One more CRC over the records of each batch at sequence 0. One read for each suspected restart, for which its response and those behind it
wait up to 5 s. While a franz-go producer's first batch is unreadable, as in an outage of the object store, a restart within its first five batches
waits on that partition, and each attempt delays its connection.

**What remains.** A transactional batch is not compared: see [retries-1](retries-1-replay-aborted-transaction-acknowledged-not-stored.md). The result is as before if the stored batch is also deleted or compacted before the retry, or, for Sarama, is unreadable.
An unknown client's rewritten retry after five later batches gets a sequence error, as on Kafka, unless the partition still knows its offset.

**Tests.** `SequenceRestartTest.acknowledgesRetryThatTheTopicRewritesDifferently` and `timesOutUntilTheStoredBatchIsReadable`, which fail without the fix,
and `findings/interop/retry-after-compression-change.py`. `acknowledgesRewrittenRetryAfterTheFirstBatchIsDeleted` is expected to fail.
