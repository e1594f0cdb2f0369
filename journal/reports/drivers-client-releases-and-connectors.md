# Client releases and connectors at 21e24a55

The scripts are in `drivers/`, and need a Python with confluent-kafka 2.14, gcc and Debian's librdkafka. `RDKAFKA_CLIENTS` names other librdkafka
releases as `VERSION=LIBRARY_DIRECTORY`; these runs used Debian's 2.0.2 and conda-forge's builds. `--kafka` runs drivers-1 to drivers-3 on Apache Kafka 4.4.
The load average was 30 to 120 on 32 cores. No run lost an acknowledged record from the log. All suggested fixes are untested.

## drivers-1: after a move between zones, a librdkafka group with `client.rack` skips records

| | |
|---|---|
| Promises | W7, K1 and K5. The known issue adapters-1 names neither librdkafka nor this trigger |
| Trigger | Brokers have `node.zone`, and a classic librdkafka 2.14 group sets `client.rack`. A partition moves to another zone, as in a scale-out. No fault |
| Effect | The group rebalances at a member's next periodic metadata refresh. Each partition without a committed offset starts at `latest` again, and skips the records of that rebalance (about 3 s) without an error |
| Repetitions | 3 of 3: 14 and 10 of 80 records after one move with a refresh interval of 50 s, and 12 of 80 after `scale 4` with the default interval |
| Controls | Without the move, nothing was skipped. A group without `client.rack` skipped nothing in any run |
| On Kafka | A change of the leader caused no rebalance and no skip |
| Script | `rack-change-skips-records.py`, and with `--scale --default-refresh` |

`ReportedReplicas.computeReplicas` lists the leader and then brokers of its zone, so the racks of a partition's replicas change with its leader.
librdkafka takes that for a change of the subscription (`rd_kafka_topic_info_cmp`), and commits no position for a partition from which it has delivered nothing.
Java 4.4 did not rebalance in the 8 s after such a move (`--java`); its periodic refresh was not awaited.

**To avoid it,** leave `client.rack` unset, or use `auto.offset.reset=earliest`. **Suggested fix:** report replicas whose set of racks does not depend on the leader.

## drivers-4: after a kill or quick moves, a librdkafka 2.1 consumer stops reading without an error

| | |
|---|---|
| Promises | K5 ("librdkafka 2.0.2 or later"), W7, W10 and B5 |
| Trigger | A broker is killed soon after a 2.1.1 consumer has started, or its partitions move 20 times at intervals of 0.1 s |
| Effect | 1 to 24 of 24 partitions delivered nothing until the run ended, 30 to 55 s later. The consumer sends hundreds of OffsetForLeaderEpoch requests a second |
| Repetitions | With kills, 3 of 3 runs and 11 of 12 consumers. With quick moves, 2 of 2 runs and 8 of 8 consumers |
| Controls | 20 moves at intervals of 2 s passed. 2.3.0 passed beside it in every run. Three moves at 0.3 s, and four resizes, passed too |
| On Kafka | Not run |
| Script | `quick-moves-stop-consumer.py`, and with `MATRIX_STEPS=kill:1` |

While a partition validates its position, the client's `rd_kafka_toppar_leader_update` takes a new leader without its epoch. Each further validation has the old epoch, and
`OffsetLookups.queryPartition` answers `FENCED_LEADER_EPOCH`. By reading, nothing ends that loop, and 2.2.0 has the same code.
In the traced kill, a refresh started the validation at the killed broker. It was probably the consumer's first, since consumers that had been through a resize survived later kills.
In `version-matrix.py --churn`, one 2.1.1 consumer stopped a partition during a resize and the others during moves, for the remaining 90 to 170 s. That run had no debug log.

**To avoid it,** use 2.3 or later. **Suggested fix:** let the confirmed owner answer librdkafka's OffsetForLeaderEpoch and Fetch despite an older current epoch.

## drivers-3: after one move, librdkafka's lookups and admin calls fail for 15 minutes or longer

**Promises:** B5, M1 and K5. The known issue acceptance-5 names only the listing of offsets, and docs/reference/compatibility.md does not say that a lookup's error lasts.
**Trigger:** a default client without an assignment repeats one call twice a second, and its partition and coordinator move once. No fault.

| Call | Releases | Error | Duration |
|---|---|---|---|
| `describe_consumer_groups`, `alter_consumer_group_offsets` | All nine, 2.0.2 to 2.14.1 | `NOT_COORDINATOR` | Still failing after 960 s |
| `delete_records` | All nine | `NOT_LEADER_FOR_PARTITION` | 891 s |
| `offsets_for_times` | 2.0.2 to 2.8.0 | `NOT_LEADER_FOR_PARTITION` | 891 s |
| `query_watermark_offsets` | 2.0.2 and 2.1.1 | `NOT_LEADER_FOR_PARTITION`. After a drain, the call did not return in 30 s despite a timeout of 3 s | 891 s |

- **Repetitions:** 3 of 3. After a move, 35 of 61 clients failed, and after a drain 19. The durations are from a run with 2.0.2, 2.8.0 and 2.14.1. `committed()` and `list_offsets()` recovered.
- **Control:** without the move, 0 of 61. **On Kafka:** 38 of 61 after a change of leaders.
- **Cause,** inferred from the durations: these calls keep the cached leader or coordinator after the error. The metadata cache expires after `metadata.max.age.ms` (900 s).
- **To avoid it,** replace the client after the error. **Suggested fix:** forward the request to the owner, or try closing the connection as `KafkaPythonOffsetLookups` does.
- **Script:** `lookups-after-move.py`, and with `--drain`.

## drivers-2: a move of the coordinator undoes an acknowledged LeaveGroup

| | |
|---|---|
| Promises | B5, M1 and G2 |
| Trigger | A classic member closes, and its coordinator moves before the others have rejoined, which takes up to 3 s. No fault |
| Effect | DescribeGroups shows the departed member again, and its partitions stay unread for 45 to 49 s |
| Repetitions | 2 of 2, in 8 and 10 of 10 groups. Without the move, every group rebalanced within 2.9 s |
| On Kafka | The same, in 9 of 10 groups |
| Script | `move-undoes-leave.py` |

Kafka's coordinator stores a classic member's removal only when the rebalance completes, and `CorrectedShard.classicGroupLeave` adds no record. The next owner loads the member and waits for its session timeout.

With members that stay for 9 s and moves every 1 to 2 s (`version-matrix.py --churn`), 24 of 26 classic groups of Java and librdkafka had delays of 48 to 136 s, and no KIP-848 group exceeded 15 s.
16 had not caught up 70 s after the last move. In the examined logs, members closed while their JoinGroup waited, which prolonged the stall. That workload had no control run.

**To avoid it,** use KIP-848 or a lower `session.timeout.ms`. **Suggested fix:** store the departed member's timer as expired in `LoadedTimers`.

## What held

Each row ran through a resize (three brokers to five or six, and back), at least two kills and a rolling restart. Producers sent 10 records per call, half of them without a key; all input of Streams had keys.

| Clients | Script | Records | Result |
|---|---|---|---|
| Java 2.1.1, 2.8.2, 3.2.3, 3.5.2, 3.7.0, 3.8.1, 3.9.1, 4.0.0, 4.1.1, 4.4.0 | `version-matrix.py`, with 10 moves of everything | 271,800 | None lost, skipped or failed. Slowest call 4.7 s. The copiers lagged by 6 to 9 s in the rolling restart at a load average of 110, for which the script exited with 1 |
| librdkafka 2.0.2, 2.1.1, 2.3.0, 2.4.0, 2.6.1, 2.8.0, 2.10.1, 2.12.1, 2.14.1 | The same | 229,190 | None lost, skipped or failed. Slowest call 3.7 s |
| Streams 4.4: default, and exactly-once with both protocols and standbys | `streams-load.py`: windows, two joins, a global table, 20 moves, deleted state | 15,780 | Every output was exact, and no instance ended |
| Connect 4.4 with default timeouts: file sources, sinks and MirrorMaker's source connector | `connect-defaults.py`, with 10 moves, a pause and a kill of all brokers | 7,980 | None missing, and no task failed. Two at-least-once sources repeated 990 lines each. Pauses were at most 3 s before all brokers were killed |
| The same with exactly-once sources | `--exactly-once` | 8,210 | Exact |
| kafka-python 2.3, Sarama 1.62.0, kafka-go 0.4.51 with the listed settings; franz-go 1.22.5 and @platformatic/kafka 2.20.0 with those and with defaults | `matrix/resize-and-kill.py` | 256,480 | None lost, stored twice or failed. Slowest call 1.7 s |
| kafka-go with default retries | The same | 26,650 | None lost. Slowest call 7.5 s (J11) |
| KafkaJS 2.2.4 | The same | 39,340 | None lost. 91 were stored twice, as documented |

In `version-matrix.py`, idempotent, transactional and copied records were stored once, and the first two in order. Only producers without idempotence repeated (9) or reordered records.

| Other runs | Result |
|---|---|
| Five Java and nine librdkafka releases, with one partition and a call every 17 s, while every first broker was drained | 3,920 records; no violation |
| `seeks-during-moves.py`: nine librdkafka releases through 50 moves, a resize and a kill | 9,795 positions were right. One seek of 2.0.2 timed out |
| `pipelines/pipeline-load.py` | 40,400 records were exact |
| `frameworks/migration-under-faults.py --control --faults`: dedicated MirrorMaker through moves and kills, without a resize | 13,800 records and both positions were right |
| `version-matrix.py --churn` | 152,260 records were stored. Groups of librdkafka 2.4.0 and 2.12.1 skipped 4, each directly before a marker when a member was replaced. That matches audit-5, whose entry names only 2.14 |

Not run: Sarama 1.22.1, brod, the clients listed as unsafe, and `@confluentinc/kafka-javascript`.

## Untried leads

- drivers-1 with Java at its periodic refresh, with cooperative and KIP-848 members, and after a kill. A slow member should make the whole group wait.
- drivers-4 on Kafka, with 2.2, and with the default `auto.offset.reset`. By reading, 2.1 resets its position if TLS fails during a validation.
- drivers-3 for `delete_consumer_groups`, and for a client that also produces or consumes.
- drivers-2 with Connect workers. A Connect worker whose coordinator's host freezes may wait for `scheduled.rebalance.max.delay.ms` (5 minutes).
- TLS, SASL, compression and network cuts with these releases; Streams and Connect before 4.4.
