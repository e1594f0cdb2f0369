# interop-4: kafka-go delivered transaction markers and aborted records

**Found by** the independent test of clients and connectors. After the migration of a topic without transactions, a `ReadCommitted` group
received one record on each partition that no application had produced.

**Cause.** The exactly-once mirror writes transactions. kafka-go 0.4.51's Reader ignores the control flag and the list of aborted transactions, on Kafka too.

**Fix.** `CommittedBatchFilter` omits markers, aborted batches and empty batches from a `read_committed` Fetch of kafka-go. If nothing remains, the Fetch
continues behind them and waits for a record, because an early empty response makes that client reconnect.
The wait is 2 ms longer than requested, because the client rounds its deadline down. A `read_uncommitted` Fetch is unchanged.
Moving the groups past the last marker in the guide would not protect a group that reads the copied records.

**Cost.** Such a Fetch takes further passes over the batch headers, and one copy of a cold result that had a batch to omit. The Reader never receives the offset of a
final marker, so its lag stays above 0, and an application that waits for that offset waits for the next record.

**Tests.** `KafkaGoTransactionsTest` and `findings/interop/migration-delivers-markers.py`.
