# coordinators-15: a move leaves a librdkafka consumer's position below its last commit

**State:** fixed.
**Test:** `GroupStateTest.keepsTheOrderOfLibrdkafkaCommitsThatReachTheirFormerCoordinator`, `RoutedRequestsTest.holdsPipelinedCommitsThroughATakeover`

**Found by** the independent test of the coordinators. A consumer committed every 5 ms, and in 7 of 15 moves an earlier commit won.

**Cause.** After `NOT_COORDINATOR`, librdkafka closes the connection and queues all its pending commits for a backoff of 100 ms
(`rd_kafka_broker_buf_retry`). It defers new commits only until it knows the new coordinator, so they overtake the retries.

**Attempt 1: delay FindCoordinator by 300 ms,** so that the backoff ends first. It passed a test whose burst begins after the move, but the script got
worse: 14 of 15 moves. The client's debug log (2.0.2) shows why. Learning the new address fails the queued retries again, and the answer to the
next queued lookup then releases the new commits. A second delay would use up the retries. Reverted.

**Attempt 2: count attempts.** A request has three, and a retry has used one. In a connection's first 5 s, the coordinator therefore refused
a lower offset twice with `COORDINATOR_LOAD_IN_PROGRESS`, which a deliberate rewind survives. That left 1 of 15 moves with 2.0.2 and 2 of 15 with 2.14,
and failed 69 and 112 superseded commits. By reading, the remainder is `rd_kafka_buf_retry`: a request that was still unsent when the connection closed
is delayed without using an attempt. Not kept, because it adds errors and does not remove the bug.

That request has the same bytes and the same attempts as a deliberate rewind, and no broker has seen it before. So the new coordinator cannot tell them apart.

**Not tried:** forwarding commits from the former coordinator, which needs a new call between brokers. It would pass the script, whose consumer has no
membership. A member learns of the move from its heartbeat, and closes the connection with the same effect.

**To avoid it,** keep one commit in flight, as synchronous commits do. No record is lost; some are delivered again.

**Test.** `GroupStateTest.keepsTheOrderOfLibrdkafkaCommitsThatReachTheirFormerCoordinator`, which is expected to fail.

## After 0.3.0

The text above describes 0.3.0. The former coordinator now [forwards](../decisions/request-routing.md) commits and heartbeats, so the client never retries.
The finder's script rewound 0 of 15 moves. The client can still reorder its retries when the broker that it is connected to exits, which needs no move.
