# homes-3: librdkafka's abort was fatal after its coordinator was paused

**State:** open. The log points to the client, but it has not been run on Kafka.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md), on `38b32266`, in one of six producers during three pauses. It was not repeated.
The same run on 0.3.0 did not show it.

After a commit, confluent-kafka 2.14.0 began a transaction, queued 12 records and aborted 7 ms later, just as its coordinator got SIGSTOP.
The new coordinator answered the retried EndTxn with `INVALID_TXN_STATE`, which is fatal. No record was lost, and no aborted record was visible.

**Cause.** The client's debug log shows that it does not repeat AddPartitionsToTxn once it aborts. With EndTxn below version 5, the new coordinator then sees
a complete commit followed by an abort in the same epoch. Those are the stored state and the request of [promises-1](promises-1-abort-succeeded-committed-transaction.md), where a success
stores the records twice, so no other response is safe. Apache Kafka was not run.
