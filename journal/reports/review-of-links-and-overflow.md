# Review of links, overflow WALs, volume services and readers

A model that wrote none of the code read the product code's changes from 658ecfdf to dceff93d38. It looked only for lost, repeated or moved records,
wrong answers, leaked secrets, and breaks of compatibility with 0.3.0. It ran three unit test classes, and no simulation or cluster.

## Finds

| Find | Evidence | State |
|---|---|---|
| [A lossy restore could reuse producer ids](../bugs/review-1-restore-reused-producer-ids.md) | A unit test of the allocation failed. The dropped batch follows by reading | Fixed |
| [`link update` skipped the records of a new topic](../bugs/review-2-link-update-skipped-records.md) | A unit test failed | Fixed |
| [A transactional id from before the upgrade cannot write to a linked topic](../bugs/review-3-old-transactional-id-refused-by-linked-topic.md) | Reading | Open |
| The table of secrets omitted a link's credentials. Unlike SCRAM hashes, they are usable as stored on the controllers' disks and the mirror | Reading | Documented |

## Suspicions that the code refuted

| Suspicion | Why not |
|---|---|
| The segment limit of 16 MiB changes the layout of a level-1 WAL | It depends on `Wal.replicas`, which no command sets on a WAL that lacks it |
| `DetachWal` drops a tail or lets the old holder commit | It needs a committed end and no owned partition, keeps the volumes, and leaves the WAL without a holder |
| `GroupCommitter` exceeds the window that recovery scans | The new condition is the old one, or one segment stricter |
| A reused upload buffer yields old frames | A read overwrites it up to its writer index, and retains it until its last part has completed |
| The cached free bytes in `CoordinatorCapacity` change a stored `BeginHandoffs` | Each move gets a new instance, and the heap sizes are recorded only from level 2 |
| A removed volume service still has a WAL or the mirror | The leader refuses the removal for any WAL that is not lost, any spare, the current set and a set that a backup needs |
| A promotion omits an acknowledged relayed batch | The acknowledgement needs the copy, a later commit of an active owner, or the controller's state after the response |
| A client's batch digest looks like a mirror digest | `createDigest` never sets bit 33 |
| A copied position replaces a transactional commit, for lack of a topic id | Both commit handlers set the id |
| A link's credentials reach a log, the status or the console | `LinkCredentials.toString` has only keys, and neither `LinkStatus` nor the console's table has them. No Kafka API manages links |
| A reader answers from an old copy, or misses an aborted transaction | A response needs a poll that was sent after its request, and `ChainReader` checks the chain again after it reads the transactions |
| A reader skips authorization | It uses the broker's guards, and without a controller it compares its view with a broker's |

## Coverage

| Area | Read | Not read |
|---|---|---|
| Overflow | The changes in `WalTransitions`, `VolumePlanner`, `OverflowSizing`, the mirror, `GroupCommitter`, the ring's readers and `SegmentRunList`; most of `Flusher` and `SegmentLoader` | `WalSizing`, `UploadStateTracker`, `LogContext`, `SlowWalPolicy`, `MoveQueue` |
| Volume services | Membership, routing, the commands' client, `FileVolumeStorage`, `VolumeCatalog` | `IoExecutor`, `StreamSequencer`, `VolumeService`, `ReplicaPlacement`, `ReplicaBalancer`, `deploy/` |
| Links | Transitions, the relay, the promotion, the append and the checks of copies, positions, ACLs, the credentials' validation and backup | `Fetcher`, `LinkSessions`, the package `source`, `AdminSourceCluster`, `SourceTopicClient`, `BrokerTargetCluster`; the exception messages of Kafka's client |
| Readers | `log/remote`, the node, its session and APIs, the changes in Fetch and Metadata | `ReaderAssignment`, `RpcOwnerClient`; the unchanged guards and forwarding |
| Compatibility | New fields and commands, against the codec's rules and their feature levels | No mixed cluster or rollback was run |

The balancer, the autoscaler, the detectors and the tools were not reviewed.
