# libraries-1: a delayed AddPartitionsToTxn admitted the delayed EndTxn behind it

**Found by** the independent check of the fix of [J32](J32-delayed-request-reaches-next-transaction-retry.md). A librdkafka commit of two records succeeded, and only one was visible.

**Cause.** Any AddPartitionsToTxn bound the transaction to its connection.

**Fix.** If two connections add partitions to one transaction, neither stays bound, and the first EndTxn needs a retry.

**Test.** The last case of `DelayedRequestTest.endsATransactionFromAnotherConnectionOnlyAtItsRetry`.
