# interop-4: kafka-go delivers transaction markers and aborted records

**State:** client defect.
**Expected-to-fail test:** `KafkaGoTransactionsTest`

**Found by** the independent test of clients and connectors. After the migration of a topic without transactions, a `ReadCommitted` group
received one record on each partition that no application had produced.

**Cause.** The exactly-once mirror writes transactions. kafka-go 0.4.51's Reader ignores the control flag and the list of aborted transactions, on Kafka too.

**Open. Failed attempt.** `2faf3d76` and `31280899` omitted markers, aborted batches and empty batches from a `read_committed` Fetch of kafka-go.
The broker recognizes that client only by the shape of its requests. brod has the same shape, and without the abort markers it dropped committed
records ([markers-1](markers-1-after-one-aborted-transaction-brod-dropped.md)). That is worse than this bug, so the filter was removed. It also kept a Reader from reaching a partition's end offset.
A narrower match, with an empty list of aborted transactions, was not tried.
Moving the groups past the last marker in the guide would not protect a group that reads the copied records.

**Tests.** `KafkaGoTransactionsTest`, which is expected to fail, and `findings/interop/migration-delivers-markers.py`.
