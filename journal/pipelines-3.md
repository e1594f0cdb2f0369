# pipelines-3: kafka-python and aiokafka failed at an emptied last marker

**Found by** the independent test of clients and connectors. With `read_committed`, both read the first record of every control batch, and raised an exception.

**Cause, fix and remainder.** Those of [pipelines-2](pipelines-2.md).

**Test.** `KeyCompactionTest.keepsTheRecordOfAnExpiredMarkerAtTheEnd`.

`KeyCompactionTest.servesNoControlBatchWithoutARecord` shows a remaining case, and is expected to fail.
