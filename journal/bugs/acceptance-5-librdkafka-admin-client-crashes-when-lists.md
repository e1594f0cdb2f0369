# acceptance-5: librdkafka's admin client crashes when it lists offsets after a coordinator move

**State:** fixed.
**Test:** `OffsetFetchErrorTest`, `findings/acceptance/admin_crashes_after_move.py --partitions`

**Found by** reading librdkafka for [acceptance-1](acceptance-1-librdkafka-consumer-ignores-committed-offset.md). An `AdminClient` of 2.14.1 called `list_consumer_group_offsets()` before and after a move,
and its process ended with SIGSEGV. It was not run on Kafka, which sends the same error.

**Cause.** The client caches the coordinator. After `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`, `rd_kafka_handle_OffsetFetch` asks its consumer group
for a lookup, and an admin client has none. librdkafka fixes that in 2.17 (#5611).

**Fix.** Only the admin call requests all topics. `OffsetFetchHandler.preventAdminCrash` answers such a request of librdkafka with `COORDINATOR_LOAD_IN_PROGRESS`
instead of any retriable error, so the call fails and the process continues.

**Cost.** The error code is less precise. By reading, no version evicts its cached coordinator after any error of this call, so the call keeps failing
while that broker is reachable and the entry is in use. The application must replace the client.

**Why named partitions stay open.** That request equals a consumer's. `rd_kafka_err_action` selects the lookup by the error code alone, so the codes that
send a consumer to its new coordinator are exactly those that crash the admin client.

**Not tried.** Sending `COORDINATOR_LOAD_IN_PROGRESS` and then closing the connection would change every consumer's moves, and fail its commits in flight.
Forwarding the request needs a new call between brokers.

**To avoid it,** list all of the group's offsets, or use `Consumer.committed()`.

**Tests.** `ConsumerGroupTest.sendsLibrdkafkaNoErrorThatCrashesItsListingOfAllOffsets`, and `findings/acceptance/admin_crashes_after_move.py`,
which is expected to fail with `--partitions`.

## After 0.3.0

The text above describes 0.3.0. The cached broker now [forwards](../decisions/request-routing.md) the request. While the group has no coordinator, librdkafka gets
`COORDINATOR_LOAD_IN_PROGRESS` for named partitions too, since a consumer's retry at the same broker succeeds later. The check of its version is gone.
`NOT_COORDINATOR` remains possible before `finish-upgrade`, and from a broker that cannot reach a running coordinator for 8 s.
