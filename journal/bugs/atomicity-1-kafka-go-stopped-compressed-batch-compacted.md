# atomicity-1: kafka-go stopped at a compressed batch of a compacted topic

**Found by** the independent test of atomicity. A default Reader got 875 of 7,602 records and then repeated one Fetch without an error. The previous release did the same.

**Cause.** Key compaction keeps a batch's offsets when it removes the last record. kafka-go does not advance past such a batch if it is compressed, so it fetches inside it.
A cold read that ended with that batch, at an extent's end or at the size limit, had only records below the fetch offset. `EmptyBatchSkipper` counted them as progress.

**Fix.** For every client, `EmptyBatchSkipper` reads on until a result has a record at or after the read's offset. If none remains, kafka-go waits as in [pipelines-2](pipelines-2-kafka-go-reread-quiet-compacted-partition.md).
Other clients then still get the last result, because KafkaJS advances by one offset for each such response, and not at all after an empty batch.

**Rejected.** Appending the next result needs no decompression, but the size limit can cut it off again.

**Cost.** A worker thread decompresses the batch if the read starts inside a compacted batch, no later batch of the result has a record, and the header leaves the answer open.

**Tests.** `CompactedEndTest.skipsACompressedBatchWhoseRecordsAreBelowTheFetchOffset` times out without the fix. `EmptyBatchSkipperTest` covers the last batch and cancellation.
