# markers-1: after one aborted transaction, brod dropped that producer's committed records

**Found by** the independent check of the filter for kafka-go. brod 4.7.2 received 6 of 106 committed records, and no error.

**Cause.** The filter for [interop-4](interop-4-kafka-go-delivers-transaction-markers-aborted.md) also matched brod. It omitted the abort marker, but the response still listed the aborted transaction,
so brod dropped the producer's batches to the end of the response. No release had the filter.

**Fix.** The filter is removed, with its longer wait.

**Cost.** interop-4 is open.

**Tests.** `findings/markers/brod-drops-committed-transactions.py`. The expected failure of `KafkaGoTransactionsTest` fails the build if the filter returns.
