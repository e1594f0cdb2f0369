# homes-3: librdkafka's abort was fatal after its coordinator was paused

**State:** open.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md), on `38b32266`, in one of six producers during three pauses. It was not repeated.
The same run on 0.3.0 did not show it.

After a commit, confluent-kafka 2.14.0 began a transaction, queued 12 records and aborted 7 ms later, just as its coordinator got SIGSTOP.
The new coordinator answered the retried EndTxn with `INVALID_TXN_STATE`, which is fatal. No record was lost, and no aborted record was visible.

**Unconfirmed cause.** The AddPartitionsToTxn was not stored, so the abort follows a complete commit, which `5d18fa07` refuses. Apache Kafka was not tried.
