# One profile of each client, and the errors that depend on it

## The problem

Parsers, planners and handlers each recognized client libraries, with three patterns for librdkafka's version. One took 3.0.0 for older
than 2.17. A forwarded request could carry none of this knowledge.

## The decision

`ClientLibraries` maps a `ClientFingerprint` to traits, and other code tests only traits. A peer receives the fingerprint and computes
the traits itself, so their list is no wire format. Traits for each connection alone did not suffice: KafkaJS, kafka-go, brod and
kafka-python name no software on most connections, so some traits also take the request's header or Fetch fields.

## Audit of the replaced errors

[promises-1](../bugs/promises-1-abort-succeeded-committed-transaction.md) was a replaced error that let a client conclude something false.
Each use of a trait that changes an error was therefore read for what the client concludes. Only promises-1 was run with a real client.

| Request and client | Replacement | The client concludes | True? |
|---|---|---|---|
| librdkafka's abort after a commit | `INVALID_TXN_STATE` by `INVALID_PRODUCER_ID_MAPPING` | Its transaction aborted | **No.** Removed |
| Its abort in an epoch without any transaction | The same | The same | Yes: this epoch has committed nothing |
| Its successful abort | Success by `INVALID_PRODUCER_ID_MAPPING` | The same | Yes: the abort is durable |
| Its abort, addition or Produce after a timeout | `PRODUCER_FENCED` by `INVALID_PRODUCER_ID_MAPPING` | The same | Yes for the latest transaction. A commit is excluded, since it may repeat an earlier one. See below |
| Kafka Streams' commit after a loss | `TRANSACTION_ABORTABLE` by `PRODUCER_FENCED` | The outcome is unknown | Yes: it restarts from committed offsets |
| That commit from an older Java client | By `INVALID_PRODUCER_ID_MAPPING` | It must abort | Yes: the transaction is ongoing |
| Java's commit before its first record | `INVALID_TXN_STATE` by a retriable error, once | Nothing | |
| librdkafka's reused transactional sequence | The sequence error by `UNKNOWN_PRODUCER_ID` | The batch failed | Yes |
| Its batch after a resumption | Success by `DUPLICATE_SEQUENCE_NUMBER` | This batch is stored | Yes: only after the commit is confirmed |
| Its batch while another broker is frozen | `NOT_LEADER_OR_FOLLOWER` before the append | This attempt stored nothing | Yes |
| Sarama's gap, or a duplicate without an offset | A retriable error or success by the sequence error | The send failed | It may be stored, as on Kafka |
| librdkafka's OffsetFetch | A retriable error by another, with the offset "not yet fetched" | Nothing | |
| OffsetForLeaderEpoch of librdkafka 2.1 and 2.2 | `FENCED_LEADER_EPOCH` by the answer | The epoch's end | Yes: the current leader answers |
| brod's empty Fetch | Success by `REQUEST_TIMED_OUT` | Nothing | |
| A Fetch of @platformatic/kafka | `NOT_LEADER_OR_FOLLOWER` by an unknown read replica | Its metadata is stale | Yes |
| ListGroups of kafka-go and @platformatic/kafka | An error by a disconnect or a final error | The listing failed | Yes |

The row for timeouts assumes that the client began the transaction that timed out. A delayed AddPartitionsToTxn can begin one after a
commit whose response was lost, and an abort then succeeds with or without any replacement. That is
[J32](../bugs/J32-delayed-request-reaches-next-transaction-retry.md).
