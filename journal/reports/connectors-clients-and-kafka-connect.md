# Clients and connectors at 8f42828f, second test

The scripts are in `connectors/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`. `PYTHON` may name an interpreter
with confluent_kafka 2.14. The migration scripts run MirrorMaker 4.4 from Kafka 4.4, with the settings that they read from
`docs/guides/migration.md`. In connectors-1 to 3 the records remain on Kafka, and are lost only if it is retired. All suggested fixes are untested.

## connectors-1: the migration guide omits or renames some topics

- **Promise:** K8.
- **Trigger:** the guide's settings (`topics = .*`, "Keep the topic names"), and topics named `orders.replica` and `vehicle-heartbeats`. No fault.
- **Effect:** `orders.replica` is not copied. `vehicle-heartbeats` becomes `kafka.vehicle-heartbeats`. Each has 0 of 200 records under
  its own name. The group's only mirrored partition shows the lag of 1 that step 3 waits for.
- **Repeats:** 2 of 2. **Control** (`orders-replica`, `vehicle-heartbeat`): all copied.
- **Cause** (inferred from the result; MirrorMaker's source was not opened): the guide keeps the default `topics.exclude`, which has `.*\.replica`.
  `IdentityReplicationPolicy.formatRemoteTopic` prefixes every name that ends with `heartbeats`.
- **Suggested fix:** set `topics.exclude` explicitly, use a policy that renames no user topic, and compare both clusters' topic lists before the switch.
- **Script:** `connectors/migration-topic-names`.

## connectors-2: one record with a future timestamp stops the migration of all topics, while step 3 can pass

- **Promise:** K8.
- **Trigger:** one record's timestamp is 2 hours ahead, in a topic whose `message.timestamp.after.max.ms` allows it. No fault.
- **Effect:** Tidelog answers `INVALID_TIMESTAMP`, and MirrorMaker's task ends permanently while its process keeps running. All three topics stay at
  100 of 200 records. In one of the two runs, the two other topics showed a group lag of 1, so step 3 allowed the switch without half of their records.
  Step 2 says to wait for MirrorMaker, but gives no check.
- **Repeats:** 2 of 2. **Control** (30 minutes ahead): all copied.
- **Cause:** the guide's `config.properties.exclude` has `message.timestamp.*`, so the new topic gets the default limit of 1 hour.
  Step 3 compares the group with Tidelog's end offset, which says nothing about uncopied records.
- **Suggested fix:** make the cluster default `log.message.timestamp.after.max.ms` unlimited until the switch. Check the tasks' states, and compare
  MirrorMaker's source offsets with Kafka's end offsets.
- **Script:** `connectors/migration-future-timestamp`.

## connectors-3: one record above 1 MiB has the same effect

- **Promise:** K8.
- **Trigger:** one record of 2 MB in a topic with `max.message.bytes=4000000`. No fault.
- **Effect:** `RecordTooLargeException` ends the task, and all three topics stay at 100 of 200 records. In one of the two runs, the two other topics showed a lag of 1.
- **Repeats:** 2 of 2. **Control** (0.5 MB): all copied.
- **Cause:** the guide leaves the `max.request.size` of MirrorMaker's producer at 1 MiB.
- **Suggested fix:** raise that producer's `max.request.size` and `buffer.memory`, and add the checks of connectors-2.
- **Script:** `connectors/migration-large-record`.

## connectors-4: during a scale-in, ListGroups and ListTransactions omit a third of the entries without an error

- **Promises:** B5 and M1 (a move delays a request or refuses it with a retriable error), K1. Not compared with Kafka, which may have the same race.
- **Trigger:** a default Java 4.4 Admin client lists 100 groups and 100 transactional ids every 50 ms, while `scale` goes from three brokers to 2, 3 and 2. No fault.
- **Effect:** one successful `listGroups().all()` returned 65 groups, and one `listTransactions().all()` returned 65 or 70 ids.
- **Repeats:** 2 of 2 runs, each with 2 of about 900 listings, in the first scale-in. **The control was not run.** All other successful listings were complete.
- **Cause** (by reading): `LogAccess.confirmListing`, called by `GroupService.readAllShards` and `TransactionCoordinator.listTransactions`, confirms only
  the shards that a broker has. Neither broker reports a shard that the source has closed and the target has not opened.
- **Suggested fix:** answer `COORDINATOR_LOAD_IN_PROGRESS` while a coordinator partition moves to or from the broker, and briefly afterwards.
- **Script:** `connectors/listings-during-drain`. It depends on a race, so one pass proves nothing.

## connectors-5: ListOffsets for the highest timestamp returns -1 beside a producer

- **Kind:** wrong answer. **Kafka 4.4 does the same more often** (787 of 17,706 lookups), so K1 is not broken, and no other promise names it.
- **Trigger:** `OffsetSpec.max_timestamp()` on a partition that has records, while a producer writes. No fault.
- **Effect:** offset -1 without an error, as for an empty partition.
- **Repeats:** 2 of 2 at the script's rate (7 of 4,851 and 2 of 4,597 lookups), and 1 of 2 at a tenth of it.
  **Control** (writes only between lookups, run at the lower rate): 0 of 2,017.
- **Cause** (by reading): `ListOffsetsHandler.findOffset` reads `endOffset` before `findMaxTimestamp()` starts. The search can find a record that
  was confirmed in between, which the filter turns into `NOT_FOUND`.
- **Suggested fix:** pass `endOffset` to the search as its limit.
- **Script:** `connectors/max-timestamp-under-load`, which also takes `--kafka`. It depends on a race.

## What held

- The three migration controls copied every key once and in order.
- In no run did Tidelog lose a record that it had acknowledged, but only the migration runs read records back.

## Leads that were not tried

- **No recorded load under kills, pauses or cuts was run.** Streams, Connect, Kafka's command-line tools, KafkaJS, kafka-python and the Go clients were not run, nor MirrorMaker through moves.
- `listTransactions()` failed once during a resize with `IllegalArgumentException: Unexpected key set: [BrokerKey(brokerId=OptionalInt[2])]`. Not examined.
- Conversions between classic, KIP-848 and streams groups while their coordinator moves: `KeyedRecords` compacts at once, so each load replays a compacted log.
- `REBOOTSTRAP_REQUIRED` with a pattern subscription; `client.rack` with zones; other clients that send Metadata 6; clients-6 in Connect and Streams.
- All leads of `guards.md`.
