# J32: a delayed request reaches the next transaction, or a retry comes in a new epoch

**State:** client defect.
**Expected-to-fail test:** `DelayedRequestTest.ignoresDelayedCommitOfThePreviousTransaction`, `DelayedRequestTest.recognizesRetryInNewEpoch`

**Found by** the comparison of the documented limits with the promises. The [fault test](../decisions/history-checker.md) had shown the
duplicates in its seed 8. Kafka has both limits.

**A delayed request.** librdkafka and Java before 4.0 keep their epoch across transactions. A timed-out EndTxn of one transaction has the
same transactional id, producer id, epoch and result as the EndTxn of the next, so its bytes cannot tell them apart.

| Option | Why it fails |
|---|---|
| A new epoch for each transaction | EndTxn responses before version 5 cannot tell the client its epoch |
| Refusing a request from a connection that is older than the producer's latest | A proxy can delay the connection with its request, so the order of arrival is not the client's |
| A retriable error for the first EndTxn of each connection | A connection that has passed that check can still delay a later request |

**Partial fix.** The coordinator binds each ongoing transaction of Java or librdkafka to the connection that last added partitions. An EndTxn
from another connection gets `CONCURRENT_TRANSACTIONS` and takes over the binding. A live producer retries, and a connection that it has
closed does not. It costs one backoff for a commit after a reconnection, which was 100 ms with librdkafka.

**Still open.** Produce and TxnOffsetCommit go to other brokers, where a delayed request is the first of its transaction. The binding is
not stored, so a new coordinator lacks it. Other clients get no binding, since their retries of EndTxn were not checked.

**A retry in a new epoch.** After a permanent error, librdkafka numbers its pending records from 0 in a new epoch. The request equals
that of an application which sends the same records again, so discarding it would lose data.

**Tests.** `DelayedRequestTest.endsATransactionFromAnotherConnectionOnlyAtItsRetry`. The class has two expected failures: a delayed EndTxn of
another client, and the retry in a new epoch.

**Why neither test can pass.** Each sends requests that a correct client also sends with the opposite meaning. In the first, a producer with two connections commits its second transaction on the other one,
with retries, and that commit must succeed. In the second, an application sends the same record again after an epoch bump, and it must be stored.

**Considered for other clients,** and not built: hold an EndTxn from another connection for 100 ms, and drop it if that connection has closed meanwhile. It needs no retry by the client.
It would delay every commit of a client with a pool of connections, and a proxy that delays the request can delay the close too.
