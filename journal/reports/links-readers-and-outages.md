# Independent test of links, readers, volume services and object store outages

The tester, a model, wrote none of this code. It read the brief, the list of promises, the known issues and the manual, and read source code only to explain a find.
No acknowledged record was lost, repeated or moved. There are two finds, both in links.

| Find | Effect | State |
|---|---|---|
| [links-1](../bugs/links-1-copy-commits-aborted-transaction.md) | The copy of a compacted topic with a short `delete.retention.ms` silently serves an aborted record, and keeps a deleted key | Fixed in `864150898e`, and retested |
| [links-2](../bugs/links-2-failed-over-link-reports-no-stranded-records.md) | After `promote --force`, the status reports 0 stranded records without asking the source | Fixed in `c3c458abd0`, and retested |

## Promises

| Source | Promise |
|---|---|
| The brief | An acknowledged write is never lost and keeps its offset. Offsets are dense and ordered, and idempotent retries create no duplicate. Consumers see nothing uncommitted, and their positions survive |
| volumes.md, volume-service.md, plain-machines.md | One of three services may stop or return empty or old, also with its zone's other nodes or after a restart of all. Services can be added, drained, replaced and removed under load |
| object-outages.md | Producers, tail consumers, moves and takeovers continue on overflow WALs. Drains wait. Ordinary WALs return afterwards |
| migration.md | The copy has the source's offsets and transaction outcomes. Relayed writes and groups survive moves, a rollback and the promotion, which refuses direct writers. The status measures both ends |
| second-site.md | A forced promotion reuses no offset, aborts open transactions, and loses at most the lag |
| readers.md | A reader serves no deleted, aborted or former topic's record, whatever its pauses or stale views |

## Runs

All nodes were separate processes of `tidelog up`, with WALs of 64 MiB, `wal.overflow.factor=16`, short cloud delays, and data in memory. The load average of the 32 cores was 20 to 160,
so no timing was judged. Besides `tidelog check`, scripts with librdkafka 2.14 recorded each acknowledged offset, transaction outcome and tail delivery, and compared them with the final log.
Those scripts are not in the repository; the bugs' files have their steps. Counts are acknowledged records of the scripts' idempotent producers, unless noted.

| Commit | Faults and operations | Count | Result |
|---|---|---|---|
| `dceff93d38` | Three services in three zones. One paused for 10 s; one killed and emptied; a zone's broker, service and controller killed and emptied; all nodes killed with one service empty, then with one old | 303,600 sends of `check`; 57,607 | No violation |
| `dceff93d38` | Four services, and an outage of 339 s with overflow WALs. In it: a broker killed, three moves, a service's drain, a broker killed with an emptied service, a broker paused, all nodes but the object service killed. Then a kill during the upload, and `volumes remove` | 241,902 | No violation. `history verify --read-data` passed |
| `6e9157640c` | A service paused, then killed with a broker and emptied. In an outage with overflow WALs: all nodes killed with one service old, then that zone lost. Then `volumes replace` of a dead service by one without the emulator, beside kills of a broker and a controller. Then all brokers killed with an emptied service | 366,499 sends of `check`; 82,808 | No violation |
| `6e9157640c` | `fault-test --seed 7301 --faults 60 --duration 200` | 72 faults; 325,570 sends | No violation |
| `dceff93d38` | A link from Tidelog, and one from Kafka 4.4, with direct and relayed writers, transactions and a compacted topic. Brokers killed and paused (the Tidelog source's too), a controller killed, a group moved, rolled back and moved again, a refused promotion, and a promotion with a broker's kill | 75,348 and 61,919 | No violation. The group read each record once |
| `dceff93d38` | Forced promotions with each source paused, a relayed writer, open transactions and a broker's kill | 9,250 and 9,325 | No violation in the records. links-2 |
| `dceff93d38` | A paused link from Kafka with open transactions, whose source then deletes records, compacts or adds a partition | 14 topics | links-1. The other cases match the source |
| `dceff93d38`, `6e9157640c` | Two readers, with each kind of node but the services killed, and readers and brokers paused. Beside them: aborts, compaction, 74 topic re-creations and 61 replays, and in the second run 66 DeleteRecords | 89,993 and 71,677 | No violation |

In the first run, the script began after the second fault, and the load of `check` ended at about the last kill.
In the first run with readers, the script's own defects blocked its DeleteRecords and created its topic automatically, so the run was repeated.
That cluster's brokers logged `Could not delete offsets for deleted topics` 48 times. The cause was not examined.

## Changed tests

The review covers the modified and deleted tests from `658ecfdf` to `6e9157640c`. No seed, seed count or limit of a fault test was relaxed. Files that are not listed only gained tests or follow changed signatures.

| Test | Change | As strict? |
|---|---|---|
| `CoordinatorBackpressureTest`, `HealthTest`, `ObjectStoreFaultTest`, `FullWalTest`, four cases of `StateCapacityTest` | `wal.overflow.factor=0` | Yes for a full WAL, with the same assertions. They no longer cover the default: only the simulation's `makesProducersWaitOnceTheOverflowWalIsFull` fills an overflow WAL, so no test with real clients does |
| `ScenarioTest` | `--time-scale` from 0.06 to 0.045, and the scenario's traffic rises over 250 s instead of 140 s | The assertions are the same. The rise is gentler (11 s instead of 8 s), and later phases are a quarter shorter. **The full scenario is easier**, and its results do not compare with earlier ones |
| `MigrationGuideTest`, `MigrationScriptsTest` | Deleted with the MirrorMaker procedure | Their subject is gone. **The replacement is weaker end to end:** one system test, `LinkCopyTest`. Rewound groups and re-created topics are tested only against a fake or simulated source |
| `ReaderClusterTest`, which is new | After `dceff93d38`, two assertions became waits, and the assertion that `status` has no problems was removed | **No** |
| `CoordinatorStateSamplerTest` | The expected failure of guards-7 was replaced | Yes, with `CapacityTest.givesABrokerWithLessMemoryOnlyTheGroupsThatFitItsHeap` |
| `AttachmentLimitTest`, `MirrorTest` | An expected failure now passes at feature level 2; further cases | Stricter |
| `SimulatedFleet` | Keeps the former autoscaler capacities, since the defaults rose fourfold | Yes. These tests do not cover the new defaults |
| `TurnQueueTest` | The queue gets a cycle of 5 ms; a further test | Yes |
| `FileVolumeStorageTest` | Moved to `volume-service` | Yes, with all assertions |
| `FieldValues`, `ServerState`, `ServerUnderTest` | Unknown producer ids lie above the new range. Both servers get `consumer.assignment.interval.ms=0` | Yes, except that the default interval is no longer compared |
| `NodeConfiguratorTest`, `RollingRestartTest` | Exclude the readers' shared port, and the readers | Yes for the former roles. A collision on port 9093 would pass |
| `ModuleDependenciesTest` | Allows the new modules, Kafka's security internals in `link.source`, and `SharedBuffers` in the rule for buffers | Wider by these named exceptions |
| `LinkCopyTest` and `LinkFailureTest`, which are new, in `864150898e` | The first resets `delete.retention.ms` after the source's compaction. The second gains a case | Yes. The first no longer copies a topic whose retention is 0, which can now fail |
| `FetchingConsumer` | Also checks for deleted records | Stricter |

## Not run

- Slow volumes and their successor WALs, other than by a pause or the short fault test, and the changed balancing, other than as it acted in these runs.
- A full overflow WAL, a full disk, a real power loss, two faulty replicas and `declare-lost`.
- A Kafka source with several brokers or a truncation; a link with TLS, SASL, ACLs, `--start-at-end` or a lag of over 10 minutes; the way back; a restore from a copy of the bucket.
- A stop of the whole cluster for longer than a linked topic's `delete.retention.ms`, which may still cause links-1.
- The load tests on the commits after `6e9157640c`.
- Java clients through links and readers, other client libraries, `tidelog bench`, and upgrades from 0.3.0.
