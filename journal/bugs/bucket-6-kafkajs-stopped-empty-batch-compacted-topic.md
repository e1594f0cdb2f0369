# bucket-6: KafkaJS stopped at an empty batch of a compacted topic

**Found by** the independent test of the object store's data. After a partition's last tombstone expired, a KafkaJS group never
received the 300 later records. librdkafka did.

**Cause.** Key compaction keeps the last batch without its records, and a cold read can end after it. KafkaJS advances only by
records, so it repeated the same Fetch.

**Fix.** `EmptyBatchSkipper` discards a cold result without records and reads on, up to the Fetch's end offset. It does not concatenate
the results, because the response's size limit could then leave only the empty batch. Other readers of the log still see every batch.

If only empty batches lie between KafkaJS's position and a lost range, the read ends at the range, and KafkaJS stopped there without an error.
When it repeats that Fetch, `FetchEvaluator` now treats it as being at the range's start, so it gets `OFFSET_OUT_OF_RANGE` like other clients.

**Cost.** One more cold read for each result without records, which other clients would have started with their next Fetch.

**Test.** `EmptyBatchSkipperTest.continuesToTheFirstResultWithARecord` fails if the read does not continue.
`AbandonWalTest.reportsALostRangeBehindCompactedOffsetsToKafkaJs` runs the real client, and times out without the second fix.

Since the fix of [pipelines-2](pipelines-2-kafka-go-reread-quiet-compacted-partition.md), the script cannot create its empty batch, so it is inconclusive and not in the index.
