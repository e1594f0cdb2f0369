# Stock clients, Streams and the migration guide

The worst bugs come first. The scripts are in `frameworks/`, and need a Python with confluent-kafka 2.14. `PIPELINE_JARS` may name the jars of
`pipelines/pom.xml`. `--kafka` runs frameworks-3 and frameworks-5 on Apache Kafka 4.4. The load average was mostly 25 to 58 on 32 cores.

## frameworks-3: a default KafkaJS consumer delivers aborted records

| | |
|---|---|
| Promises | P9, P10 and K5 |
| Trigger | Two transactions overlap on a partition, and the later one aborts first. No fault or move |
| Effect | KafkaJS 2.2.4, which defaults to `read_committed`, delivered all 10 records of the earlier transaction. Under mixed load, 609 of 366,050 deliveries were not committed |
| Repetitions | 2 of 2. The control, in which the earlier one aborts first, delivers none. Kafka behaves the same |
| Script | `kafkajs-aborted-records.py` |

KafkaJS's `filterAbortedMessages` expects the aborted transactions in the order of their first offsets, and takes at most one for each record.
`TransactionIndex.getAborted` and `IndexReader.findAbortedTransactions` list them by marker offset.
By reading, sorting alone is unsafe: an entry that KafkaJS takes after its marker makes it drop that producer's later committed records.

## frameworks-1: a migrated streams group processes its input twice

| | |
|---|---|
| Promises | K8, and the guide's statements that it copies the groups' positions and that a group repeats records if it has not read to the end. K8's "at or before" literally holds |
| Trigger | An exactly-once Streams application with `group.protocol=streams` reads to the end, and is migrated by docs/guides/migration.md |
| Effect | It restores the mirrored state and starts at offset 0, so every count is 201 instead of 101 |
| Repetitions | 2 of 2. The control, with the classic protocol, has the right counts |
| Script | `migration-streams-group.py` |

MirrorMaker copies no position of a streams group. Step 3 prints "Group counter not found" and exits with 0, which is the only warning.
`add-missing-offsets` then succeeds, and sets each position to 0.

## frameworks-2: `check-copy` approves an incomplete copy if Kafka pauses

| | |
|---|---|
| Promise | K8, and the guide's description of `check-copy` |
| Trigger | The Kafka broker pauses for 15 s during the check's last read |
| Effect | "All records of events are copied" and exit code 0, with 100 of 200 records copied |
| Cause | The console consumer's `--timeout-ms` ends it with code 0 and no output, which the check takes for the partition's end |
| Repetitions | 2 of 2. The control, without the pause, refuses the copy |
| Script | `check-copy-timeout.py` |

## frameworks-4: a group that was rewound during the mirroring skips records

| | |
|---|---|
| Promise | K8: "groups resume at or before their position" |
| Trigger | An operator resets a group on Kafka from offset 4,200 to 1,000 while MirrorMaker runs, and switches it before it has caught up |
| Effect | Its position on Tidelog stays after record 4,200, so it omits the 3,200 records that it was to read again |
| Cause | MirrorMaker only advances positions, and `add-missing-offsets` only adds missing ones |
| Repetitions | 2 of 2. The control, without the reset, passes |
| Script | `migration-under-faults.py` |

## frameworks-5: a move blocks librdkafka's `abort_transaction()` for 60 s and ends the producer

| | |
|---|---|
| Promises | B5, M1, P10 and K5 |
| Trigger | A default librdkafka 2.14 producer aborts with a record in flight while its partition moves. No fault |
| Effect | In six moves, 8 of 8 producers blocked for 60 s, and the reported errors were the fatal `_FENCED`. No data was wrong |
| Cause | Not traced. The record times out in the state `BeginAbort`, so the client appears to queue a refused record that it no longer sends |
| Repetitions | 2 of 2. The control's slowest of 1,589 aborts took 0.2 s |
| On Kafka | 6 of 8 blocked for 60 s, and then succeeded |
| Script | `abort-during-move.py` |

## What held

- **`client-matrix.py`**, four runs with 200,346 committed records and 1.4 million transactional copies. It ran Java 2.8.2, 3.6.2, 3.9.1, 4.0.0 and 4.4.0,
  librdkafka 2.3 and 2.14, kafka-python 2.3, aiokafka 0.10 and KafkaJS consumers, not all in each run. Partitions and coordinators moved every 2 s,
  beside kills, pauses and a resize. No acknowledged idempotent record was lost, repeated or reordered, no consumer skipped one, and no copy was wrong.
  The options were `--secure --compact`, `--freeze`, `--secure` with temporary DENY ACLs, and `--exhaust --compact` with a producer expiry of 2 s.
  Only the last run exited with 0; the others showed frameworks-3 or the observations below.
- **`pipelines/pipeline-load.py`**, once: Streams, Connect and MirrorMaker delivered 47,840 records exactly.
- **`migration-under-faults.py --control --faults`**, once: 13,800 records and both groups' positions were right.

## Observations that were not traced

- Some classic groups with frequently replaced members had not caught up 50 s after the faults, in both runs with that limit. In the two runs with over 90 s, the groups caught up,
  but two librdkafka copiers stayed behind, perhaps by J5.
- librdkafka got the fatal `INVALID_TXN_STATE` six times. The three examined cases met a completed commit. Java 3.9.1 got it once, beside one `TRANSACTION_ABORTABLE`, in the `--exhaust` run.
- aiokafka reported three commits that lacked records while an ACL denied its writes. The workload did not await those sends, and no control was run.
- kafka-python's transactional producer stopped early, once with "is not in deque". Its consumer failed once to parse two bytes as four, with re-authentication on.

## Earlier reports' leads

| Lead | Result |
|---|---|
| The migration guide with a streams group | frameworks-1 |
| `check-copy` and a read that times out | frameworks-2 |
| The checkpoint connector through moves | Held; it led to frameworks-4 |
| Epoch 32,767 under moves; security under faults | No wrong data. No move was timed to the epoch's exhaustion |
| Clients that restore up to the last offset | Only read: `KeyFilter` keeps the last record unless it is aborted |
| All others, including every lead of listener, membership and ordering | Not tried |

## Untried leads

- Flink, Spring, the Go clients, `client.rack`, network cuts, KafkaJS producers with TLS, and two delayed EndTxn requests.
- kafka-python 3 and librdkafka 2.16, which were not available, and `@confluentinc/kafka-javascript`, whose build could not download zlib.
- New librdkafka consumers with `auto.offset.reset=latest` that start at the beginning or at a committed offset during a move.
- A source topic that is re-created or trimmed during the mirroring.
