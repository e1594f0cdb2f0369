# Commits after a loss, reported outages and obsolete compaction failures

Tests of `62b126cb`, with `8f42828f` as the previous release (`OLD_LAUNCHER`). The scripts are in `findings/outages`, and need the Python of `.tools/python`.
The original scripts of tombstones-1, tombstones-2, quorum-1 and quorum-2 pass. Causes are by reading, and the suggested fixes are untested.

## outages-1: a transaction that began before a rolling upgrade commits after `abandon-wal`

| | |
|---|---|
| Promise | P9, W15. docs/internals/failover.md requires only that the command and the coordinator are of this release, and they are |
| Trigger | A transaction begins on the previous release. Controllers, brokers and the volume service are upgraded. It writes to a second partition, whose WAL is then lost and abandoned |
| Effect | The commit succeeds. Consumers receive the first partition's record, and never the second |
| Cause | The record has no `lossCount`, so `addPartitions` keeps null and `prepareOutcome` checks nothing. `e57d58a5` removed this limit from the journal, but not from the code |
| Fix | Read null as 0. Entries are never removed, so that refuses at most some transactions on partitions with an earlier loss |
| Runs | 2 of 2, each with two commits. The control, which begins after the upgrade, refuses both |
| Script | `commit_after_upgrade.py` |

## outages-2: a coordinator that is cut off from the controller commits after `abandon-wal`

| | |
|---|---|
| Promise | P9, W15, and docs/internals/failover.md: an open transaction with such a partition "cannot commit" |
| Trigger | One of three brokers, the coordinator's, loses the controller for 9 to 10 s. `abandon-wal` runs meanwhile, and the producer commits after it has succeeded |
| Effect | As in outages-1 |
| Cause | The coordinator counts the entries of its own view, and nothing waits until every broker has the new one. journal/bugs/witness-1-transaction-committed-after-loss-some-records.md assigns this to J34, whose known issue names no such commit |
| Fix | Before `AbandonWal`, wait until each running broker has the entry or is fenced, as a topic's deletion does |
| Runs | 2 of 2. The control, without the cut, refuses the commit |
| Script | `commit_at_cut_coordinator.py` |

## outages-3: `abandon-wal` fails while the cluster's entries are full

| | |
|---|---|
| Promise | W15 |
| Trigger | SCRAM users fill the 4 MiB of entries. The WAL's entry needs 8 bytes for each partition, up to 32 KiB |
| Effect | The command fails even with `--force`, and the partitions stay offline. Its message names the limit. By reading, deleting users or ACLs helps |
| Cause | `e57d58a5` caused it: `publishLoss` is subject to `MAX_ENTRIES_SIZE_BYTES`. journal/bugs/witness-1-transaction-committed-after-loss-some-records.md names it as a cost, and the docs do not |
| Fix | Exempt the prefix `lost-wal/` from that limit |
| Runs | 2 of 2. The control passes, as does a cluster whose group configs fill their own limit of 512 KiB |
| Script | `full_entries_block_abandon.py` |

## outages-4: the refused commit is fatal for kafka-python and Java 2.8

| | |
|---|---|
| Promise | K5, and docs/internals/failover.md: "its producer can abort and repeat it" |
| Trigger | A commit of kafka-python 2.3.0 or Java 2.8.2 is refused after `abandon-wal` |
| Effect | The abort fails too. The transaction stays open, and blocks `read_committed` consumers of its healthy partitions until a new instance starts or it times out. It remains atomic |
| Cause | `prepareOutcome` answers every EndTxn version with `TRANSACTION_ABORTABLE`, which these clients do not handle. `PartitionVerifier` does check whether the client knows that error |
| Fix | Abort the transaction in the coordinator, and give earlier versions an error that they know. kafka-python has no abortable error for EndTxn, so it must be replaced in any case |
| Runs | 2 of 2 for each client. In the control, all commit |
| Script | `clients_repeat_transaction.py`, with `OLD_CLIENT_JAR` for Java 2.8.2 |

## outages-5: the failure of tombstones-2 returns to `status` with the partition's next record

| | |
|---|---|
| Promise | O8 |
| Trigger | Key compaction fails five times at a corrupt extent, in a topic with the default `max.compaction.lag.ms`. DeleteRecords removes the extent, and `status --check` passes. One record follows |
| Effect | `status --check` fails again with the checksum error of the deleted extent, while `history verify --read-data` passes. By reading, that lasts until a pass is due or for 48 hours |
| Cause | `2c34ce31` only hides the record while `isClean` holds. Any dirty byte ends that, but a pass needs 4 MiB |
| Fix | Make a pass due for a partition with a failure record, so that its result clears or confirms it |
| Runs | 2 of 2. The control, without the later record, passes |
| Script | `compaction_failure_returns.py` |

## What held

| Change | Test | Result |
|---|---|---|
| `e57d58a5` | `clients_repeat_transaction.py` | Java 4.4 and librdkafka aborted and repeated their transactions. Java also did when only the group's offsets partition was lost |
| `62b126cb` | The same with `FILLER_PARTITION_COUNT=8400 RESTARTS=1` | A WAL with 4,251 partitions and a restart of all nodes before the commits gave the same result. kafka-python hung in a first run, which matches clients-8, so this case omits it |
| `2c34ce31` | `tombstones/tombstones_expire.py` | Both releases exchange the time in both directions, and all 24 tombstones were removed. Beside old brokers, 3 of 6 outlived their values by only 11 s, as before |
| `2c34ce31` | A cut of 650 s, to be followed by 70 controller pauses | Both cut brokers were taken over after 121 s, and no scan received a deleted value. The limit of 64 remembered outages was therefore not tested |
| `dd7f7251` (J38) | `valid_batches_in_wal.py` | 8,340 transactional records of five codecs, with recompression, `LogAppendTime` and DeleteRecords, were read back after moves and two kills without an upload. No valid batch was refused. It ran once, without `--control` |

## Untried

- bucket-6 was only read. Its script can no longer create the empty batch.
- Damage under a recomputed frame checksum (J38) on the real system.
- A cut just below 120 s, followed by over 64 short outages. By reading, their sum then exceeds the cut, so forgetting it is harmless.
- The refused commit with KafkaJS, Sarama, franz-go and Kafka Streams.
- A coordinator that moves to a broker of the previous release and back during a transaction, which should drop `lossCount` as in outages-1.
