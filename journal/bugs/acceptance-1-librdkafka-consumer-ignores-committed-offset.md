# acceptance-1: a librdkafka consumer ignores its committed offset

**Found by** the independent test with recorded clients. After a coordinator move, 8 of 8 consumers with committed offset 10 started at the end, 100.
An open transaction with offsets had the same effect, also on Kafka 4.4.

**Cause.** librdkafka repeats an OffsetFetch that has `UNSTABLE_OFFSET_COMMIT` only if its assignment is unchanged. Otherwise
`rd_kafka_assignment_apply_offsets` returns the partition to its pending list with the response's offset. For -1,
`rd_kafka_assignment_serve_pending` then applies `auto.offset.reset`. The code is the same in 2.0.2, 2.14.1 and the release candidates of 2.17, for both group protocols.
Tidelog adds that error to every retriable group error, because the client would otherwise never start the partitions. That exposed consumers without transactions.

**Fix.** `OffsetFetchHandler.preventOffsetReset` gives librdkafka the offset -1000 with each `UNSTABLE_OFFSET_COMMIT`, whatever its origin.
That is `RD_KAFKA_OFFSET_STORED`, for which the pending list fetches the committed offset again. The handler now also recognizes a wrapper
by the default `client.id`, as the other workarounds do.

| Case | Versions and protocols | Before | After |
|---|---|---|---|
| Two `incremental_assign()` calls after a move, or during a transaction | 2.0.2; 2.14.1 with classic and KIP-848 | 6 of 6 consumers reset | None |
| Subscription changes during a transaction | Eager and cooperative in both versions; KIP-848 | 5 of 5 consumers reset | None |
| `committed()` after a move, or during a transaction | As in the first row | Correct: it repeats the request | The same |

**Cost.** By reading, the admin call with `require_stable` reports an unstable partition with its error and offset -1000 instead of -1001.
A cooperative or KIP-848 member's next rebalance now waits for the open transaction, because its offset query is still in progress.

**Limit.** A wrapper that replaces the software name, its version and the `client.id` is not recognized, and behaves as on Kafka.

**A separate defect of 2.0.2.** Its batch call `consume()` skipped records when a cooperative rebalance followed the partition's start, in 4 of 5 consumers.
With `poll()` none of 4 did, nor did 2.14.1. librdkafka's changelog lists such a fix for 2.1.0 (#4208).

**Tests.** `ConsumerGroupTest.makesOnlyLibrdkafkaFetchAnUnstableOffsetAgain`, and `findings/acceptance/moved_coordinator_resets_position.py` in its three cases.
