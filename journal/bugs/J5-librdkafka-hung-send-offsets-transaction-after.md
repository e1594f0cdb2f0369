# J5: librdkafka hung in `send_offsets_to_transaction()` after its group's coordinator left

**State:** open. Fixed as reported: see [J5](J5-librdkafka-hung-send-offsets-transaction-after.md) and [closing-1](closing-1-librdkafka-pipeline-stalled-after-all-brokers.md).
**Expected-to-fail test:** `BrokerDepartureTest.releasesLibrdkafkaFromAKilledBrokerWithBothCoordinators`, which has always passed

**Found by** the fault test with librdkafka 2.14. One kill blocked 10 of 36 producers beyond the call's timeout.

**Cause.** The library ends the thread of a broker that has left Metadata, but keeps that broker as the cached coordinator. After AddOffsetsToTxn,
`rd_kafka_coord_req_fsm` waits for it. It repeats the lookup only when some connection opens or closes, at most once a second, and checks no timeout.

**Fix.** The transaction coordinator sees both AddOffsetsToTxn and the verification that TxnOffsetCommit causes. If the group's current coordinator has sent none, it closes the
producer's idle connection (`StalledOffsetCommits`). One close can fall into the client's rate limit. So for 10 s, while the commit is missing, it also closes new connections
with the same address, client id and software that send nothing but Metadata.

Keeping the broker in Metadata was rejected: the cache entry lasts 15 minutes, and the removal is what releases librdkafka from a frozen broker.

**Cost.** Such a call takes 1 to 2 s longer. Another process with the same address and names can lose an unused connection.

**What remains**, by reading: if one broker coordinates both and fails between the two requests, its successor has not seen AddOffsetsToTxn. The client then depends on its own reconnection.
It did not show in 14 kills of such a broker, each under 48 producers that committed only offsets, on a loaded machine.
`BrokerDepartureTest.releasesLibrdkafkaFromAKilledBrokerWithBothCoordinators` is that run, and may fail.

**Tests.** `BrokerDepartureTest.releasesLibrdkafkaFromItsKilledGroupCoordinator` fails without the fix. `StalledOffsetCommitsTest` covers the connections that must stay open.
