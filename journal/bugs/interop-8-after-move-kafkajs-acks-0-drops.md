# interop-8: after a move, KafkaJS with `acks: 0` drops records until its periodic refresh

**State:** fixed.
**Test:** `HomeBrokerTest.hidesMovesAndAResize`, `ForwardedTrafficTest.storesPipelinedBatchesOnceAndInOrderThroughMoves`

The client's [home](../decisions/home-brokers.md) requests an acknowledgement of its own, and repeats a refused batch. The rest of this page describes 0.3.0.

**Found by** the independent test of clients and connectors. Every call resolved, but nothing was stored after one move. Kafka does the same after a reassignment.

**Cause.** The former owner closes the connection, which is the protocol's only signal for `acks=0`. KafkaJS refreshes its metadata when a call or a connection attempt fails,
for a new topic, or after `metadataMaxAge`. `RequestQueue.sendSocketRequest` completes such a request as soon as it is written, so a close finds none to fail.
The next call connects to the same broker again, which succeeds.

**Failed attempt.** The broker reset the connection (`SO_LINGER` of 0), so that the socket reports an error instead of its end. KafkaJS logged 6,433 connection errors
and failed no call. 22,632 of 37,540 records were missing, including all of the last 1,000.

**Other remedies,** rejected from the client's source:

| Remedy | Obstacle |
|---|---|
| Send an error response all the same | `fulfillRequest` logs "Response without match" and discards it |
| Stop reading | KafkaJS ignores the result of `socket.write`, and buffers without a limit |
| Refuse the next connection | Before its first request only the address is known, so this would refuse the host's other clients too |
| Forward the records to the new owner | No broker forwards Produce. It would need a new path between brokers, with the client's identity, ACLs and quotas, and was not built |

**To avoid it,** keep the default `acks: -1`, or use `acks: 1`, with which the script lost none of 38,310 records.

**Test,** expected to fail: `findings/interop/kafkajs-unacknowledged-sends.py`.
