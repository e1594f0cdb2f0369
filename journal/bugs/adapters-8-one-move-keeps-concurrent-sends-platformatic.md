# adapters-8: one move keeps concurrent sends of @platformatic/kafka slow

**State:** open. Tried without success.
**Expected-to-fail test:** `RetryTrackerTest.acceptsNewBatchesAgainIfTheClientSendsThemBetweenItsRetries`, with a model of the client

**Found by** the independent test of stock clients. 25 s after one move, the median call of an idempotent 2.20.0 producer with 64 callers took 2 to 3 s instead of 14 ms. It stays open.

**Cause.** The client retries each refused batch after a fixed 1 s, and sends later batches meanwhile. Each of those follows a sequence gap, gets `NOT_ENOUGH_REPLICAS`
and opens the gap for the next ones. The broker cannot wait for the missing batch, because the client has only one request in flight per connection.

**Failed attempt.** Once gaps had lasted 1 s, the broker delayed the newest batch's refusal by 1.1 s, so that all retries entered the client's queue. For the next 0.5 s,
gaps got `NOT_LEADER_OR_FOLLOWER`, after which the client resends without a delay. The median rose from 3 s to 17 s, and the change was dropped. Two brokers had gaps, and
`#produceToDestinations` resends only after all brokers of the call have answered, which probably reordered the batches again.

**Why not Kafka's answer.** After `OUT_OF_ORDER_SEQUENCE_NUMBER`, `#recoverIdempotentProducer` resends the batch at once under a new producer id, ahead of the earlier
batch that waits for its retry. That gives up the producer's order.

**Test**, expected to fail: `RetryTrackerTest.acceptsNewBatchesAgainIfTheClientSendsThemBetweenItsRetries`.
With the client's `orderedSends: true`, the same scenario had no gap, and a median of 14 ms in one run.
