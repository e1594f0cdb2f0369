# The final check of 0.4.0

A model that wrote none of the code checked the brief and the manual against separate processes with stock clients: Java 4.4, librdkafka 2.14.1 and KafkaJS 2.2.4.

**One find stored acknowledged writes in the wrong topic, and is fixed. No other run lost, duplicated, reordered or moved a record of an idempotent producer, lost
an acknowledged record of any producer, or reported a wrong committed position.** Two smaller bugs remain open. The machine's 32 cores had a load of 60 to 310, so the times below are no measurements.

## Finds

| Find | With its trigger | Without it | State |
|---|---|---|---|
| [undelete-1](../bugs/undelete-1-renamed-topic-kept-its-id.md): after `undelete orders --as orders-old`, an idle Java producer's acknowledged sends to the new `orders` were stored in `orders-old` | 3 of 3 records, twice | 0 of 3 | Fixed; passes on `a0913373` |
| [upgrade-1](../bugs/upgrade-1-racks-stall-java-consumers.md): with `node.zone`, Java consumers stalled during a rolling upgrade | Over 90 s, and 38.6 s in the reproduction | 0.3 s | Fixed; the reproduction and the whole upgrade pass |
| A share group lost its state when its topic was deleted and restored | 1,000 accepted records were delivered again | No separate control | Fixed; passes on `da247cfe` and `a0913373` |
| One DeleteRecords call was listed as several deletions, so that `undelete` demanded `--id` | 3 for 3 partitions | No separate control | Fixed |
| [drain-1](../bugs/drain-1-java-member-leave-refused.md): a draining broker refused a Java member's leave, so its partitions were not read for 45 s | 12 of 72 members, and once in run 1 | 0 of 72 | Fixed, except for drain-2 |
| [drain-2](../bugs/drain-2-leave-lost-with-closed-connection.md): the same, if the leave meets the drained broker's close of the connection | 1 of 72, twice | 0 of 72 | **Open** |
| [homes-6](../bugs/homes-6-empty-fetch-repeats-high-watermark.md): a home's empty Fetch response repeats an earlier high watermark | 3 of 195,354 reads in run 1; not repeated | None in runs 2, 3 and 6 | **Open** |
| [recreation-1](../bugs/recreation-1-kip-848-consumer-commits-to-deleted-topic.md): a Java KIP-848 consumer stalls after two re-creations between two polls | Twice, and also on Apache Kafka 4.4 | No stall | Client defect |

## Runs

The recorder (`system-tests/scripts/recorder`) ran 3 or 4 brokers, 3 controllers and 3 volume services in three zones. Its clients were idempotent, transactional and plain producers;
classic, KIP-848 and share groups; tail, replaying and lagging consumers; and single requests to every broker. They sent 600 to 800 records a second, under 1 MB/s. Partitions moved every 1.5 s, coordinators included.

With `--replicas`, a volume service restarts, pauses, or returns empty or with an older disk. Up to 1.2 s after a broker has opened its next WAL, that broker is killed or paused, and up to
two more faults hit the brokers and the controller leader. Then a zone is cut off and returns with empty disks, and at last all nodes are killed during another replacement.

| Run | Commit | Options of `recorder/run` | Faults | Acknowledged sends | Result |
|---|---|---|---|---|---|
| 1 | `9ffaf3ea` | `--profile fast --replicas --duration 300`; the single requests had a home | 21 | 327,786 | homes-6, drain-1 |
| 2 | `72599334` | `--profile fast --brokers 4 --seed 5 --duration 240`: random overlapping faults | 36 | 218,013 | No violation |
| 3 | `da247cfe` | `--replicas --brokers 4 --seed 7 --duration 280`, with `volume.emulation.enabled=false` and WALs of 256 MiB | 18 | 337,555 | No violation |
| 4 | `9ffaf3ea` | `--profile fast --replicas --seed 2 --upgrade-from` 0.3.0 | 16 restarts and 5 | 489,269 | upgrade-1 |
| 5 | `aaacc624` | The same | 16 restarts and 5 | 376,564 | No violation |
| 6, the last | `1cc0b3d1` | `--profile fast --replicas --duration 200`, on 6 shared cores | 12 | 239,313 | No violation |

| Other check | Commit | Result |
|---|---|---|
| `tidelog fault-test --seed 71 --faults 100 --duration 240`, with a controller's empty, older, damaged and full disk, a volume service's older and damaged disk, and wrong clocks | `77dbce73` | 104 faults, 409,845 acknowledged sends, no violation |
| `scenarios/undo_check.py`, with a grace period of 200 s | `72599334`, `da247cfe`, `a0913373` | The two finds above, and then passed twice |
| `scenarios/undo_check.py --random`: 40 deletions and restorations of fresh records, during 13 kills of a broker and up to two other nodes | `da247cfe` | Passed |
| `scenarios/recreation.py`: running Java clients through moves, re-creations and restorations | `aaacc624`, `a0913373` | undelete-1 and recreation-1; otherwise no record missing or repeated |
| `StoredClusterTest`, `StoredRaftDirectoryTest`, `ReleaseReplayTest` | `aaacc624` | Passed |

An altered record, with a changed offset, a dropped read, a repeated share acknowledgement and a dropped share delivery, gave the four expected violations of the new checker.

## Promises

| Promise | Result |
|---|---|
| An acknowledged write is never lost, and never changes its offset | Held under every fault. Broken by undelete-1 until its fix |
| Offsets are dense and ordered, and idempotent retries create no duplicate | Held. Producers without idempotence had 7 to 40 duplicates in a run, which the manual allows |
| A fenced broker's writes are rejected; a batch refused with `NOT_LEADER_OR_FOLLOWER` is not stored | Held |
| Consumers see nothing past the committed end, and never skip or rewind | Held, also 40 s behind the producers during moves |
| Committed positions survive, and none is stale | Held |
| The latest offset never falls below one that a client has seen | Held for ListOffsets and for owners' Fetch responses. **Not for a home's empty Fetch response** (homes-6) |
| A move delays a request by at most 5 s, and drops none | The slowest request during drains and moves took 2.0 s. **A member that closes during a drain can leave partitions unread for 45 s** (drain-2) |
| A move copies no history | Held in the fault test: brokers received 1.9 MB while all 123 partitions moved, in a run that ended with 79 MB of values |
| Transactions are atomic with their offsets, and invisible until committed; fencing works | Held |
| Records are deleted only on request or by retention; key compaction keeps the last value; no deleted key returns | Held |
| Timestamp lookups are right, and `LogAppendTime` never decreases under one leader | Held |
| A deleted topic acknowledges nothing, and a re-created one inherits nothing | Held |
| Every indexed object is intact | `history verify --read-data` passed after each recorded run |
| Clients and nodes resume within 90 s, and no node crashes | Held, except in upgrade-1. **The margin is small:** after the kill of all nodes, a share group took 66 to 87.5 s in four of five runs. Each time, a member had closed during the outage, and kept its partitions for a session timeout after the restart |
| A controller may return with an old or empty disk | Held |
| **New:** one of three WAL replicas may pause, restart, or return empty, old or damaged, with its broker and controller; the WALs are replaced without an operator | Held |
| **New:** a zone's loss, and a kill of all nodes, lose nothing | Held in every run with `--replicas` |
| **New:** `undelete` restores a topic, deleted records and a shortened retention, with offsets, group positions and transaction outcomes | Held, through a kill of all nodes with an empty controller and an empty volume service |
| **New:** a deletion is final after the grace period or `--purge`, and nothing returns by itself | Held, through two kills of all nodes |
| **New:** a share group skips no record, confirms none twice, and delivers no aborted or open record with `read_committed` | Held through moves, drains and kills |
| **New:** a client with a home loses and skips no record | Held for KafkaJS with its defaults, also when its home was killed |
| **New:** 0.3.0 upgrades node by node, any node rolls back, and `finish-upgrade` refuses until all are upgraded | Held in run 5, with a controller, a broker and a volume service rolled back |
| Data of earlier releases opens whole | Held for a running cluster of 0.3.0, and for the fixtures of 0.1.0 and 0.3.0 in the three tests above |

## Not tried

- **A real power loss.** Processes were killed, and the page cache survived, so no missing sync would show.
- **Scale and speed:** the target's rates and partition counts, growth from 30 to 120 brokers, the failover storm, every latency, cold replays beside producers, object counts and all benchmarks.
  The only resize was the drain and return of single brokers.
- **New features:** links, migration and the second site; readers; the overflow WAL and long object store outages; `tidelog volumes` and `declare-lost`; the audit log, diagnosis and run-time settings;
  start offsets and the `locality` assignor's placement; steal time and the autoscaler.
- **Parts of the tested features:** a share group's delivery limit, lock renewal and administration; `undelete` on a compacted topic, after a changed default retention, or after a restore from a backup; that deleted bytes leave the bucket;
  homes for any library but KafkaJS, and KafkaJS with `idempotent: true` or `acks: 0`.
- **Earlier promises:** security, quotas and request limits; the console, metrics and Kubernetes; Ceph, devices, EBS and S3; `quorum restore`, `abandon-wal` and five controllers; the expiry of producers and positions;
  the degraded-broker thresholds; Streams, Connect and other client releases.
- **Earlier releases:** no running cluster of 0.1.0 or 0.2.0 was upgraded, and no data of 0.2.0 was opened. `UpgradeTest`, `StoredTypesTest` and `StoredTransactionTest` were left to CI.
- **The last code:** only run 6 and the second reproduction of drain-2 used `1cc0b3d1`; the upgrade and `undelete` were not repeated on it. Two later commits were not run:
  `1b1dd7fa`, which changes `status --wait`, and `b08fa0e2`, which renames classes and methods.
- Each run took minutes, and each set of options had one seed.
