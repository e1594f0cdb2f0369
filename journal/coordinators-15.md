# coordinators-15: a move left a librdkafka consumer's position below its last commit

**Found by** the independent test of the coordinators. A consumer committed every 5 ms, and in 7 of 15 moves an earlier commit won.

**Cause.** librdkafka queues a refused commit for its backoff of 100 ms (`rd_kafka_broker_buf_retry`), and defers new commits only until
it knows the new coordinator. Tidelog answers that lookup within a millisecond, so new commits overtook the retries.

**Fix.** `CommitRetryDelay` holds librdkafka's FindCoordinator for 300 ms if the group's partition has changed its owner. That covers the
backoff of both retries. The retry queue keeps its order, and is therefore sent first. No commit is refused or ignored, so a deliberate rewind works.

Rejected, by reading the client:
- A retry has a new correlation id and no other mark, so ignoring or refusing a lower offset would also hit a rewind.
- Passing the refused commits to the new owner misses those that the client abandons when it closes the connection.
- Delaying only shortly after the move misses a client that notices it minutes later.

**Cost.** A librdkafka consumer finds its coordinator 300 ms later, at its start too, and other requests on that connection wait as long.

**What remains.** A broker cannot exclude this order. It can still occur with a longer `retry.backoff.ms`, or if a lookup that began
earlier is answered during the backoff. One commit in flight is always safe.

**Test.** `GroupStateTest.keepsTheOrderOfLibrdkafkaCommitsThatReachTheirFormerCoordinator`.
