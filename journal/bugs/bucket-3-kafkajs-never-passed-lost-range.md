# bucket-3: KafkaJS never passed a lost range

**Found by** the independent test of the object store's data. After its reset and replay, a KafkaJS group received neither a record nor an error.

**Cause.** A batch without records covers the range, and a Fetch returned it alone.

**Fix, cost and test.** Those of [bucket-6](bucket-6-kafkajs-stopped-empty-batch-compacted-topic.md), which also names the case that remains.
