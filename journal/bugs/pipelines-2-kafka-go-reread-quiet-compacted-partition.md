# pipelines-2: kafka-go reread a quiet compacted partition without end

**Found by** the independent test of clients and connectors. Once the partition's last tombstone had expired, kafka-go received 47,178 records from 10.

**Cause.** Key compaction reaches the log's end, and left an empty last batch. After a response with only that batch, kafka-go continues at offset 1.
Kafka never compacts its active segment.

**Fix.** `KeyFilter` keeps the last record of a pass, also if it has no key or precedes an open transaction, and asks for no further pass because of it.

**Rejected.** A truncated batch after the empty one would stop the rewind, but kafka-go would then fetch in a loop, and other clients take it for an oversized batch.

**Cost.** The key of that one tombstone stays until the next write and pass, as on Kafka. `KeyCompactionTest` expected its removal without a write, and now expects it after one.

**Other empty results.** The previous release stored empty last batches, and a read also ends without a record if only aborted batches preceded an open transaction,
or only compacted offsets a lost range. kafka-go's Fetch is version 10 without a session or a leader epoch, after ApiVersions 0. It gets no such result, and waits for the next record.
Any other client with those versions would keep its position until that record too. `CompactedEndTest` sends both kinds of request.

**Tests** in `KeyCompactionTest`: `keepsATombstoneUntilItsHorizonAndWhileItIsTheLastRecord`, `keepsTheLastRecordBeforeAnOpenTransaction` and
`keepsARecordWithoutAKeyWhileItIsTheLastRecord`.
