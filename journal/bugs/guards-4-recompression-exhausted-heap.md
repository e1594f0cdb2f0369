# guards-4 (core-4): recompression exhausted the heap

**Found by** the independent tests of limits and of the data path. Small compressed requests for a topic with
`compression.type=uncompressed` ended the broker, either at once or while they waited for a full WAL.

**Cause.** Each recompressed copy stayed on the heap until its append, but only the bytes received were charged.

**Fix.** `RecompressionBudget` charges each copy to an eighth of the heap while it grows. A copy that does not fit gets the retriable
`NOT_ENOUGH_REPLICAS`, unless it is the only one. Waiting could deadlock, since a request holds its earlier copies.

**Cost.** At the limit, producers retry, and one with `acks=0` loses the refused batch and its connection.

**Test.** `RequestValidatorTest.refusesARecompressionWhileOtherCopiesFillTheirBudget`.
