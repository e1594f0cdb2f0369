# pipelines-2: kafka-go reread a quiet compacted partition without end

**Found by** the independent test of clients and connectors. Once the partition's last tombstone had expired, kafka-go received 47,178 records from 10.

**Cause.** Key compaction reaches the log's end, and left an empty last batch. After a response with only that batch, kafka-go continues at offset 1.
Kafka never compacts its active segment.

**Fix.** `KeyFilter` keeps the last record of a pass, also if it has no key or precedes an open transaction, and asks for no further pass because of it.

**Rejected.** A truncated batch after the empty one would stop the rewind, but kafka-go would then fetch in a loop, and other clients take it for an oversized batch.

**Cost.** The key of that one tombstone stays until the next write and pass, as on Kafka. `KeyCompactionTest` expected its removal without a write, and now expects it after one.

**What remains**, by reading. An empty last batch that the previous release stored stays until the next write and pass. A read also gets one if only aborted
batches preceded an open transaction, or only compacted offsets a lost range.

**Tests** in `KeyCompactionTest`: `keepsATombstoneUntilItsHorizonAndWhileItIsTheLastRecord`, `keepsTheLastRecordBeforeAnOpenTransaction` and
`keepsARecordWithoutAKeyWhileItIsTheLastRecord`.
