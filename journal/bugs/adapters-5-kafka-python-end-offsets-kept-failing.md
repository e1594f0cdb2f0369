# adapters-5: kafka-python's `end_offsets()` kept failing after a move

**State:** open. `end_offsets()` is fixed.
**Expected-to-fail test:** `BrokerDepartureTest.reconnectsTheKafkaPythonAdminClientToARestartedBroker`

**Found by** the independent test of stock clients. A consumer of 2.3.0 without a subscription raised `AttributeError` in up to 755 consecutive calls.

**Cause.** The client treats a ListOffsets response with a partition's error as a successful future, and `_fetch_offsets_by_times` then reads
`future.exception.invalid_metadata`. It raises before it requests a refresh, whatever the error code. Only a failed future, as after a disconnect, reaches the refresh.

**Fix.** The broker closes such a client's connection if a requested partition's leader is another broker. The client is recognized by its default `client_id`,
or by ListOffsets 5 on a connection without ApiVersions.

**Cost.** One reconnect. While a partition has no leader, or its leader is not ready, a call still raises the `AttributeError`, and a later one succeeds.
Closing then would withhold the offsets of the request's other partitions from a subscribed consumer.

**Not fixed.** Its admin client keeps raising `KafkaConnectionError` once a broker has stopped, even after that broker's return. `KafkaClient.await_ready`
raises if the node's last connection has failed, before it would reconnect, so no broker gets a request to answer.

**Tests.** `StaleMetadataTest.kafkaPythonFindsEndOffsetsAfterAMove`.
`BrokerDepartureTest.reconnectsTheKafkaPythonAdminClientToARestartedBroker` shows the admin client's failure, and is expected to fail.
It shortens `metadata_max_age_ms`, because the calls succeed until the client's metadata lists the returned broker.
