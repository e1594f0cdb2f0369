# pipelines-3: kafka-python and aiokafka failed at an emptied last marker

**Found by** the independent test of clients and connectors. With `read_committed`, both read the first record of every control batch, and raised an exception.

**Cause and fix.** Those of [pipelines-2](pipelines-2-kafka-go-reread-quiet-compacted-partition.md). The previous release has already stored such batches, so a cold read
also replaces each with a plain empty batch of the same offsets.

**Cost.** A cold read visits the header of each batch that it returns.

**Tests.** `KeyCompactionTest.keepsTheRecordOfAnExpiredMarkerAtTheEnd` and `servesNoControlBatchWithoutARecord`.
