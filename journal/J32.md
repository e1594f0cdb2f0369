# J32: a delayed request reaches the next transaction, or a retry comes in a new epoch

**Found by** the comparison of the documented limits with the promises. The [fault test](history-checker.md) had shown the
duplicates in its seed 8. Kafka has both limits.

**A delayed request.** librdkafka and Java before 4.0 keep their epoch across transactions. A timed-out EndTxn of one transaction has the
same transactional id, producer id, epoch and result as the EndTxn of the next, so the coordinator must treat both alike.

| Option | Why it fails |
|---|---|
| A new epoch for each transaction | EndTxn responses before version 5 cannot tell the client its epoch |
| Refusing a request from a connection that is older than the producer's latest | A proxy can delay the connection with its request, so the order of arrival is not the client's |
| A retriable error for the first EndTxn of each connection | A connection that has passed that check can still delay a later request |

Binding each transaction to one connection, with a retry as proof of a new one, would narrow the case for EndTxn. It was not tried:
Produce and TxnOffsetCommit go to other brokers, where a delayed request is the first of its transaction.

**A retry in a new epoch.** After a permanent error, librdkafka numbers its pending records from 0 in a new epoch. The request equals
that of an application which sends the same records again, so discarding it would lose data.

**Test.** Both cases are expected failures in `DelayedRequestTest`.
