# Clients, connectors and the migration guide at 62b126cb

Call the scripts in `interop/` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`. Their headers name the Go programs that they need.
Each find showed in at least two runs, and its control passed. The worst come first. The clients were franz-go 1.22.5, Sarama 1.62.0, kafka-go 0.4.51, KafkaJS 2.2.4,
@platformatic/kafka 2.20.0, kafka-python 2.3, librdkafka 2.14 and Java 4.4.

## interop-1: MirrorMaker reverts a switched topic's retention, and acknowledged records are deleted

- **Promises:** B1, H6, K8.
- **Trigger:** a topic is switched as in `docs/guides/migration.md`, and its `retention.ms` is then raised on Tidelog from 7 to 30 days. MirrorMaker still runs, as it does for the remaining topics.
- **Effect:** within 10 minutes, or at MirrorMaker's next start, the setting is 7 days again. All 1,000 records with timestamps of 8 days ago were deleted.
- **Cause:** the guide never removes a switched topic from MirrorMaker, and never says to stop it. With `use.defaults.from = source`, it rewrites even the settings that the topic does not have on Kafka.
  By reading, a short retention that is set on Kafka to empty the former topic is copied too.
- **Kafka:** not run as the target. This is MirrorMaker's normal behavior.
- **Suggested fix:** a step that adds the topic and its groups to the exclusions and restarts MirrorMaker, before the producers start.
- **Script:** `mirror-reverts-retention.py`. With `--wait` it needs no restart.

## interop-7: an idempotent retry is stored twice after a change of the topic's settings

- **Promises:** B2, P1.
- **Trigger:** the response to a producer's first batch on a partition is lost. Before the retry, the topic's `compression.type` or `message.timestamp.type` changes.
- **Effect:** franz-go stores the record twice. Sarama reports a sequence error for the stored record. Each showed with all four codecs.
- **Cause:** the workarounds for restarted sequences compare `PartitionState.computeContentChecksum`, which covers the batch after `BatchValidator` has recompressed it or set its LogAppendTime flag.
  The identical retry is therefore `DIFFERENT_CHECKSUM`, for which `SequenceRestartDetector` and `SaramaSequenceGuard` answer `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Kafka:** stores each record once and reports its offset (`--kafka`).
- **Suggested fix:** compare a value that the broker does not rewrite, such as the base timestamp with a hash of the uncompressed records.
- **Script:** `retry-after-compression-change.py`, also with `--timestamp-type`.

## interop-6: a kafka-go consumer skips records when its coordinator moves

- **Promises:** W7, K5. This is adapters-1 in a client that the known issue and the client table do not name.
- **Trigger:** `StartOffset: kafka.LastOffset`, partitions without a committed offset, and one move of the coordinator.
- **Effect:** it skipped 28 and 27 of 59 records, those of about 5 s. franz-go, @platformatic/kafka, kafka-python, librdkafka and Java skipped none.
- **Cause:** by reading, a heartbeat error ends its generation. It rejoins after `JoinGroupBackoff` and looks up the latest offset again.
- **Kafka:** not run. The defect is in the client.
- **Script:** `latest-consumers-skip-records.py`.

## interop-5: the workaround for KafkaJS reorders a key's records without any fault

- **Promises:** K1, K5.
- **Trigger:** a default producer has overlapping `send()` calls at its periodic metadata refresh. `maxInFlightRequests: 1` does not help.
- **Effect:** a call is stored after later ones. Each of three producers had this at its first refresh after 5 minutes. With a refresh every 2 s, 20 to 90 records in 20 s were affected.
- **Cause:** `KafkaJsRacks` makes each refresh replace the broker objects. By reading, the refreshing call waits for the former connections to drain, while later calls already use the new ones.
- **Kafka:** reorders none at such a refresh, in seven cases. A refresh for a new topic reorders on both: 20 to 150 records on Kafka, and 180 to 5,964 on Tidelog.
- **Suggested fix:** none is known that keeps the protection of J3. New racks only after a leader change would limit it to moves.
- **Script:** `kafkajs-reorders-at-refresh.py`, also with `--default-age`.

## interop-2: MirrorMaker reverts a switched group's rewind

- **Promises:** B4, G1, K8.
- **Trigger:** after the switch, `kafka-consumer-groups.sh --reset-offsets --to-earliest --execute` succeeds on Tidelog, and the consumer starts 15 s later.
- **Effect:** the position is 1001 instead of 0, so the replay has 10 of 1,010 records and no error.
- **Cause and fix:** as for interop-1. Every 5 s, MirrorMaker raises an empty group to its last checkpoint.
- **Script:** `mirror-reverts-rewind.py`.

## interop-4: after the migration, kafka-go receives records that no application produced

- **Promises:** K8, K5.
- **Trigger:** the guide's steps for a topic without transactions, and a kafka-go group with `IsolationLevel: kafka.ReadCommitted`.
- **Effect:** its first record on each partition has the key `00000001` and a value of six zero bytes.
- **Cause:** the guide's exactly-once mirror writes transaction markers, and step 3 leaves each group just before one. kafka-go's Reader delivers markers as records. By reading, it also delivers aborted records.
  `docs/reference/compatibility.md` mentions neither.
- **Kafka:** not run as the target. The defect is in the client, but the guide exposes it to applications that never used transactions.
- **Suggested fix:** omit markers and aborted batches from kafka-go's fetches, which the broker already recognizes.
- **Script:** `migration-delivers-markers.py`.

## interop-3: the migration replaces every timestamp if Kafka's default is LogAppendTime

- **Promise:** K8.
- **Trigger:** Kafka has `log.message.timestamp.type=LogAppendTime`, and section 1 of the guide says to set the same topic defaults before mirroring.
- **Effect:** all 200 records have the time of the copy, and `check-copy` succeeds. A lookup of record 100's time gives offset 0, so an application that starts from a timestamp reads the whole history again.
- **Cause:** the guide excludes this setting from the topics, but not from the defaults. By reading, a default `log.message.timestamp.before.max.ms` likewise refuses old records.
- **Suggested fix:** set the `log.message.timestamp.*` defaults only after the last switch.
- **Script:** `migration-restamps-records.py`.

## interop-8: after one move, KafkaJS with `acks: 0` drops all further records

- **Promises:** B5, M1, K5. The client table does not exclude `acks: 0` for KafkaJS.
- **Effect:** every call resolves, but nothing is stored from the move to the end of the run, 12 s later. By reading, this lasts until the next refresh, up to 5 minutes.
- **Cause:** by reading, the former owner closes the connection, and KafkaJS connects to it again without a refresh.
- **Kafka:** the same after a reassignment: 17,220 of 29,440 records were missing.
- **Script:** `kafkajs-unacknowledged-sends.py`.

## interop-9: `check-copy` refuses a complete copy after the guide's repair of a re-created topic

- **Promise:** K8.
- **Trigger:** the topic is copied again as the guide says, and one of its partitions is empty.
- **Effect:** `check-copy` fails with "was re-created or truncated on Kafka: MirrorMaker is at 1 in partition 1, which ends at 0".
- **Cause:** its `awk` program takes the repair's tombstone for offset 0. By reading, it then also takes a partition's only record for copied when it is not.
- **Script:** `check-copy-after-tombstone.py`.

## What held

| Script | Coverage | Result |
|---|---|---|
| `reader-sweep.py` | Seven to ten consumers on a compacted and trimmed topic with transactions, during the load and from random offsets, through moves and a kill. Three runs had 70,226 committed and 25,024 aborted records, and all five codecs | No record was missing or early, and none had a wrong timestamp. Only kafka-go, which does not filter, delivered aborted ones. Only KafkaJS and kafka-go repeated any |
| `start-positions.py` | Ten consumers start at committed offsets with the fallback `latest`, while partitions and coordinators move every 0.5 s | All 995 starts were exact |
| `run-tools.py` | About 100 commands of Kafka's tools, compared with Kafka 4.4 | No wrong offset or position. Other differences were texts, config synonyms, two settings of `__consumer_offsets`, and the documented ones |
| `pipelines/pipeline-load.py` | Streams, Connect and MirrorMaker through 11 events | 30,300 records were exact |
| `kafkajs_producer.cjs` | Refreshes without a move, with and without keys | No acknowledged record was lost in 19 cases |

## Untried leads

- One KafkaJS producer with `maxInFlightRequests: 1`, which added a topic each second, stored 1,281 records twice without a fault. Six similar cases stored none twice. TLS or a longer round trip should make it likelier.
- interop-7 after a change of `compression.*.level`, or across a release with another compression library.
- interop-1 for a topic that is emptied on Kafka, and interop-2 for `kafka-streams-application-reset.sh`.
- `acks=0` in Sarama, kafka-python and @platformatic/kafka after a move.
- Streams with global tables, windowed stores and standby replicas; Kafka's tools during faults; network cuts.
