# Results of the models, the removal of guards and the fuzzer

[Verification](../../docs/internals/verification.md) has the commands.

## Directed tests

### Directed tests

| Test | Shows |
|---|---|
| `HandoffFailureTest` | The source or the target is killed, or loses power, after each single event of a move. The partition is served again within 5 simulated seconds |
| `TakeoverTest` | The recoverer dies after each single event of a takeover. A takeover reads no more record data with a backlog of 80 MiB than with 3 MiB, while the object store is down |
| `ReplicaRecoveryTest` | A broker dies while one of three replicas is paused, killed, empty, old or damaged. Its partitions are served within 3 simulated seconds. Nothing is lost, also if all nodes lose power |
| `WriterWalTest` | A lone broker whose volume stays stalled fails its waiting requests and gets a new WAL. A broker survives the loss of two WALs in one update |
| `WalContainmentTest` | A recoverer keeps its own partition when the recovered WAL contradicts a later view, or has changed bytes under a valid checksum in its state ring. CI runs 2,000 such cases; of 20,000 (`-Dfuzz.cases=20000`), none stopped a broker |
| `MirrorTest` | A restore loses nothing; empty, old and copied controller disks do not lead; lost mirror volumes are replaced |
| `MirrorReplicationTest` | One of three volume services is paused, killed, empty or old: no decision waits, and a restore loses nothing |
| `BackupTest` | Whenever the cluster stops, the latest backup has all its objects |

## WAL recovery fuzzing: release 0.1.0, 2,000 cases

| Damage | Recovered | Reported | Wrong content |
|---|---:|---:|---:|
| Inverted bit | 1,605 | 395 | 0 |
| Zeroed block | 1,601 | 399 | 0 |
| Random block | 1,601 | 399 | 0 |
| Copy of another block | 1,606 | 394 | 0 |

## Models

| Model | Covers | Bounds | States | Guards |
|---|---|---|---|---|
| `fence.pml` | The fence block, both rings, a damaged frame and repeated recovery, without reservations | 4 data frames, 3 state frames | 8,295,879 | 13 |
| `replicated-wal.pml` | Creation, quorums, the vote on the end and copies, with empty, old and damaged replicas and markers | 3 replicas, 2 frames, 1 fault | 608,909 | 20 |
| | | The same without commit streams | 4,899,449 | |
| | | The same with both rings | 3,204,437 | |
| | | 1 frame, 2 faults and a power loss | 816,529 | |
| | | 2 replicas, 3 frames | 304,635 | |
| | | 1 replica, 3 frames | 1,845 | |
| `wal-rollback.pml` | The detection and report of old disks on any number of replicas, after any declarations of loss | 3 frames | 19,411,302 | 4 |
| `ownership.pml` | Confirmation, checkpoints, trim, upload, handoff, retirement, fencing, recovery, volume removal and reuse | 3 WALs, 2 attempts, 3 appends | 61,546,294 | 14 |
| | | 2 WALs, 3 attempts, 2 appends | 22,005,143 | |
| `objects.pml` | Upload, commit, compaction, deletion, orphan scan | 2 epochs, 4 objects | 1,501,392 | 5 |
| `sequences.pml` | A batch without the next sequence, against the retry logic of each client | 4 batches, 1 move | 2,595,793 | 6 |
| `restarts.pml` | The answer to a duplicate, with sequences that restart or wrap | 6 batches, 16 sequences, 1 move | 435,511 | 6 |
| `recovery-gate.pml` | Raft with one replaced disk | 3 terms, 2 entries | 2,650,151 | 5 |
| | | 2 terms, 2 entries, one more restart | 8,375,045 | |
| `recovery-gate-five.pml` | Five controllers, which rejoin without one peer | 2 terms, 1 entry, 2 replaced disks, 1 candidate | 3,960,113 | 5 |
| | | 1 replaced disk, 2 candidates | 292,555 | |
| `mirror.pml` | The controllers' mirror, its replacement, old disks, first starts and concurrent restores | 3 volumes of which one reverts, 2 quorums, 2 entries | 22,278,128 | 16 |
| | | 2 volumes, 2 quorums, 3 entries | 2,739,034 | |
| | | 2 volumes that both confirm, of which one reverts | 954,598 | |
| `mirror-claims.pml` | Mirror writes that arrive after a restart with older disks | 4 frames | 447,843 | 3 |

## Removed guards

| Removed guard | Caught by | Failing seeds of 300 | Model |
|---|---|---:|---|
| [Fence rule](../../docs/internals/formats.md#the-fence) 1: the fence precedes the scan | fencing, no stale read, no lost write | 11 | `WITHOUT_FENCE_BEFORE_READ` |
| Rule 2: the fence's content | `WalFenceTest` | | `WITHOUT_CONSTANT_FENCE`, `WITHOUT_UNFORMATTED_FENCE` |
| Rule 3: the fence read | fencing, no stale read, no lost write | 11 | `WITHOUT_FENCE_READ`, `WITHOUT_READ_AFTER_WRITE` |
| Rule 4: state describes confirmed data | `WalFenceTest` | | `WITHOUT_CONFIRMED_DATA_IN_STATE` |
| Rule 5: reuse follows confirmation | `WalFenceTest` | | `WITHOUT_CONFIRMED_MARKER`, `WITHOUT_CONFIRMED_SCAN_POSITION` |
| Rule 6: frames record confirmed positions | `WalFenceTest` | | `WITHOUT_CONFIRMED_POSITION_IN_FRAMES` |
| A marker records each frame before its acknowledgement | `WalRecoveryFuzzTest` | | `WITHOUT_MARKER_BEFORE_CONFIRMATION`, `WITHOUT_MARKER_AFTER_WRITE`, `WITHOUT_READ_AFTER_MARKER`, `WITHOUT_MARKER_BEFORE_SCAN` |
| The write quorum | `WalWriterTest` | | `WITHOUT_WRITE_QUORUM` |
| The read quorum of a vote, and the copies of recovered frames | `EndVoteTest` | | `WITHOUT_VOTE_QUORUM`, `WITHOUT_COPY` |
| A restarted replica is distrusted | `EndVoteTest` | | `WITHOUT_DISTRUST` |
| A follower discards state that is overwritten, or that it read with a stale view | `WalFollowerTest` | | |
| The volume service's fsync | `FileVolumeStorageTest` | | |
| Producer state in snapshots and transfers | state transfer | 271 | |
| The epoch check on commits | `TakeoverTest` | | `WITHOUT_EPOCH_CHECK` |
| The ownership check on reads | no stale read | 13 | `WITHOUT_READ_CHECK` |
| The trim bound | progress: overwritten records are never readable | 47 | `WITHOUT_UPLOAD_TRIM_BOUND` |
| The recovery gate | `RaftMemberTest` | | `WITHOUT_GATE` |
| Checkpoints wait for their data | no unexpected error | 6 | `WITHOUT_CHECKPOINT_ORDER` |
| Deletion waits for a backup | `BackupTest` | | |
| Entries wait for the mirror | mirror: a leader lacks a command that took effect | 30 | `WITHOUT_MIRROR_WAIT` |
| The mirror's fence read, its end check, and a restore's reads of two volumes | `MirrorTest` | | `WITHOUT_FENCE_READ`, `WITHOUT_END_CHECK`, `WITHOUT_TWO_READS` |

## The checks of each promise

The [fault test](../../docs/internals/fault-test.md) records a trace of what Java and librdkafka clients send and receive, and then reads every
partition again. Its checker knows only that trace, and shares no code with the broker. The subclasses of `TraceFixture` have a trace
that fails each check.
[Verification](../../docs/internals/verification.md) covers the simulation, the models and the removal of guards.

| Promise | A violation is reported as |
|---|---|
| 1: no loss, no change of offset or content | `LOST_WRITE`, `CONFLICTING_OFFSET`, `DUPLICATE`, `UNKNOWN_VALUE` |
| 2: dense offsets, in each idempotent producer's order and in the order of acknowledgements | `OFFSET_GAP` (each offset has a record or a transaction marker; see the [exceptions](../../docs/internals/verification.md#not-tested)), `REORDERED_WRITE` |
| 2: retries create no duplicate and end in no error | `DUPLICATE`, `CLIENT_ERROR` |
| 3: nothing from a fenced broker | `CONFLICTING_OFFSET`, `LOST_WRITE`, `UNCOMMITTED_READ` |
| 4: no read past the committed end | `UNCOMMITTED_READ` |
| 4: positions survive, and no broker reports a stale one | `WRONG_COMMITTED_OFFSET` |
| 5: at most 5 s, and no request dropped | `SLOW_MOVE` for sends, and `SLOW_REQUEST` for fetches, offset commits and each step of a transaction, during 12 s of moves and drains without faults. One client of each kind has a 10 s timeout, so that a dropped request shows. A delay within three latencies of a concurrent send beyond the bound is `SLOW_REQUEST_UNDER_LOAD`, and one of librdkafka's abort is `SLOW_ABORT` |
| 6: no copy | `COPIED_HISTORY`: while every partition of the idle cluster moves, the brokers' network interfaces receive over 2 MiB plus 2% of the stored bytes, or over a quarter of them, beside their idle traffic, in each of three moves; or over that quarter in any move, beside the reads of maintenance jobs |
| A batch refused with `NOT_LEADER_OR_FOLLOWER` is not stored. Kafka does not promise this | `FAILED_WRITE_STORED` |
| Consumers never skip, rewind or reset, and receive everything | `SKIPPED_READ`, `REPEATED_READ`, `UNSEEN_WRITE`, `CLIENT_ERROR` |
| The latest offset never falls below one that a client has seen | `WRONG_END_OFFSET` |
| Records are deleted only on request or by `retention.ms` and `retention.bytes`, and stay deleted | `WRONG_START_OFFSET` |
| Key compaction keeps each key's last committed record, and a deleted key never returns, also after a change of `cleanup.policy` | `WRONG_COMPACTION` |
| A deleted topic acknowledges nothing, and a new topic of its name inherits no record or position | `LOST_WRITE`, `UNKNOWN_VALUE`, `WRONG_COMMITTED_OFFSET` |
| `LogAppendTime` never decreases under one leader | `WRONG_TIMESTAMP` |
| One wrong clock expires no record or position, and does not stop retention | `WRONG_START_OFFSET`, `WRONG_COMMITTED_OFFSET`, `NO_PROGRESS` |
| Transactions are atomic, their offsets included, and invisible until committed | `TORN_TRANSACTION`, `ABORTED_READ`, `DIRTY_READ`, `WRONG_COMMITTED_OFFSET` |
| A transactional producer is fenced only by its timeout, or by an initialization that timed out and took effect later | `FALSE_FENCING`; `LATE_FENCING` if that took over 15 s |
| Every indexed object exists and is intact | `CORRUPT_HISTORY`, from `tidelog history verify` |
| Once faults end, every client and node resumes without help, and retention and compaction remove records | `NO_PROGRESS` (90 s), `NODE_CRASH` |

The promises of other pages have their own tests:

| Promise | Test |
|---|---|
| [A change of owner neither waits for the object store nor reads the backlog](../../docs/internals/failover.md) | `MoveTest`, `BacklogTakeoverTest` |
| [Brokers keep serving without an object store or a controller](../../docs/internals/architecture.md#memory-and-backpressure) | `ObjectStoreFaultTest`, `QuorumRepairTest` |
| [Outages of minutes lose nothing](../../docs/reference/guarantees.md#failure-model) | `LongOutageTest`, `FlushUploadTest` |
| [`acks=1` waits for durability](../../docs/reference/protocol.md#differences-from-kafka) | `ProduceProtocolTest` |
| [A corrupt WAL or object is reported, and neither served nor skipped](../../docs/internals/history.md#when-the-object-store-fails) | `WalRecoveryFuzzTest`, `ColdReadTest`, `HistoryLifecycleTest` |
| [Clients leave a frozen broker](../../docs/internals/failover.md#clients-of-a-frozen-broker) | `FrozenBrokerTest`, `MetadataProtocolTest`, `BrokerIsolationTest` |
| [An abandoned WAL's offsets are not reused, and its transactions end](../../docs/internals/failover.md#a-lost-broker-and-volume) | `AbandonWalTest` |
| [Producers keep their order through an expiry, an eviction or a purge](../../docs/reference/producers.md) | `ExpiredProducerTest`, `PurgedProducerTest`, `ProducerBudgetTest` |
| [A deleted topic acknowledges nothing](../../docs/reference/producers.md#deleting-a-topic) | `TopicRecreationTest` |
| [A controller can be replaced, and all can be restored without loss](../../docs/guides/controllers.md) | `QuorumRepairTest`, `QuorumRestoreTest`, `MirrorTest` |
| [A rolling restart fails no send, and stopping a cluster loses no record](../../docs/guides/operations.md) | `RollingRestartTest`, `ClusterCrashTest` |
| [Bad input takes no offset and stops no other client](../../docs/reference/protocol.md#bad-input) | `BadInputTest`, `BatchValidatorFuzzTest` |
| [Clients do only what their ACLs and quotas allow](../../docs/guides/security.md) | `AuthenticationTest`, `AuthorizationTest`, `QuotaTest` |
| [No secret appears in logs, metrics, `status` or process lists](../../docs/guides/security.md#secrets) | `AuthenticationTest`, `LocalClusterTest` |
