# pipelines-6: Streams ended when its transaction timed out just before the commit

**Found by** the independent test of clients and pipelines, after kills and pauses. Kafka 4.4 behaves in the same way.

**Cause.** EndTxn 5 took the commit for a retry with the wrong outcome, and answered `INVALID_TXN_STATE`, which ends a stream thread.

**Fix.** The transaction's record has an appended flag for an abort by timeout. The commit then gets `PRODUCER_FENCED`, as with earlier versions of EndTxn, and Streams replaces its producer.

**Cost.** The error differs from Kafka's. A record that the previous release has written lacks the flag.

**Test.** `TransactionTransitionsTest.letsProducerRecoverFromTimeoutButNotCommit`, which expected the former error and still requires a refusal.
