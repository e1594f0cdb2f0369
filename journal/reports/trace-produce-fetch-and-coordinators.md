# Findings in Produce, Fetch, groups and transactions (commit 8f42828f)

Scripts are in `trace/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with a Python that has `confluent_kafka` 2.14 in `$PYTHON`.
Those without the suffix `.py` use the network namespaces of `record/sandbox.py`. "Default settings" is meant apart from `memory.bytes`.

## trace-1: after a failed append, a KIP-848 member that has left never expires, and its partitions have no consumer

- **Kind:** hang, wrong answer. **Promises:** G2, W7 (consumers receive every record), W10, W11.
- **Trigger:** the append of a member's leave request fails while the coordinator stays on its broker. Two ordinary faults do that:
  1. Default settings. The coordinator's partition freezes for a move while the request is in progress, and the move is abandoned because its target is paused.
  2. An object store outage fills the WAL and its reserve. Every member that closes from then on is affected, without a race.
     `wal.capacity.bytes=64MiB` only shortens the fill; its reserve lasted for 584 commits.
- **Expected:** the member is removed at the latest after its session timeout of 45 s. **Got:** 100 s after the outage, the group was `Stable` with
  the closed librdkafka member, and the only running consumer had read 2 of 4 partitions. After six rounds of abandoned moves, 5 of 24 groups still had
  a member 75 s after its last heartbeat. By reading, this lasts until the coordinator moves or restarts.
- **Repeats:** 2 of 2 with the full WAL, and 2 of 2 (5 and 2 groups) with abandoned moves. **Controls:** a member that closes after the outage is replaced in 3 s; moves
  that complete leave no member, although 8 leave requests got `NOT_COORDINATOR`.
- **Cause:** Kafka's `GroupMetadataManager.consumerGroupFenceMembers` cancels the member's timers before its records are written. `OffsetsLog.append` then throws
  (`getActivePartition` for a paused partition, `awaitCapacity` for a full WAL). The runtime reverts its state, which restores the member but not its timers,
  and `ShardTable` keeps the shard through pauses, so no load schedules them again. A closing client does not repeat the request. By reading,
  `streamsGroupFenceMember` and the LeaveGroup of a classic member of a KIP-848 group do the same.
- **Suggested fix:** after a failed append that is not a refused marker or verification, reload the shard (`onResignation`, then `onElection`) once its partition is
  active, the WAL has room and its earlier appends are confirmed. That also repairs other state that a rollback does not restore.
- **Scripts:** `trace/departed-member-never-expires.py` (full WAL), `trace/abandoned-move-keeps-member` (a race, so it can pass without a fix). Each takes about 2.5 minutes.

## trace-2: a resumed Java producer's late retry is refused until its delivery timeout, although the record is stored

- **Kind:** wrong answer, hang. **Promises:** P1 (retries "end in no error"), P3 (an older retry gets its offset or `DUPLICATE_SEQUENCE_NUMBER`), P4.
- **Trigger:** default settings on both sides. A Java 4.4 producer has resumed above sequence 0 at any earlier time of its epoch: in a re-created topic, or
  after its expiry (`TRIGGER=expiry`, which shortens `producer.id.expiration.ms`). The response to one batch is lost in a network cut, at least 64 batches of other
  producers follow it, and the partition moves. The producer sends five batches to the new owner before it retries.
- **Expected:** `DUPLICATE_SEQUENCE_NUMBER`, and so a successful send. **Got:** `OUT_OF_ORDER_SEQUENCE_NUMBER` for every retry. The client retries once a
  second, and fails the send with `TimeoutException` after 120 s, 89 s after the cut ended. The record is stored once, so an application that sends it again has a duplicate.
- **Repeats:** 3 of 3 (one after an expiry; one ended after 60 s of refusals, in which the partition's next record was not delivered either).
  **Control** (the same fault, without resuming): the send succeeds within 1 s.
- **Cause:** `ProducerTable.checkSequence` (`ProducerTable.java:153`) gives `OLD_DUPLICATE` only without `RESUMED_FLAG`, and an entry does not store the sequence
  at which its producer resumed. The Java client starts no new epoch, because later sequences are acknowledged. `storage.md` had this lead, and expected a duplicate.
- **Suggested fix:** store the first sequence of a resumed epoch, and treat the sequences from there to the last five batches as stored. The fix of clients-1 changes
  the same condition: if it removes `OLD_DUPLICATE` for Java clients, this script's control fails too.
- **Script:** `trace/resumed-producer-stalls` (about 2.5 minutes if the bug shows).

## trace-3: the partitions of open transactions evict idle transactional ids and lock out new ones

- **Kind:** other broken promise, minor. **Promises:** P5 (an idle id is kept for 7 days), P8 (eviction and refusals begin "at about 350,000" ids).
  `docs/reference/configuration.md` says that transactions "may double" the limit, and can also be read as describing this behavior.
- **Trigger:** no fault. The cluster has 16 ids, all on one partition of `__transaction_state`, and 14 of them have an open transaction over 10,000 partitions.
  By the sizes, four transactions over 40,000 partitions suffice. `producer.retry.window.ms=5000` only shortens the idle time from 15 minutes.
- **Expected:** an idle and a new producer commit. **Got:** the idle one gets `INVALID_PRODUCER_ID_MAPPING`, and the new one `COORDINATOR_LOAD_IN_PROGRESS` until its timeout of 10 s.
- **Repeats:** 2 of 2. **Control** (1,000 partitions each): both commit.
- **Cause:** `TransactionShard.reserveSpace` compares `TransactionTable.getSizeBytes`, which includes the partition lists, with the limit for ids alone. It evicts
  every idle id before it finds that this cannot make room.
- **Suggested fix:** count ids and partition lists separately.
- **Script:** `trace/large-transactions-evict-ids.py`.

## trace-4: a broker with a small WAL accepts more transactional ids than it can recover

- **Kind:** hang. **Promises:** M5 (a cluster of one recovers itself), W10, P8, P10. The refusal is that of fleet-3, reached through a limit that its report does not name.
- **Trigger:** one broker with `wal.capacity.bytes=128MiB` accepts about 80,000 transactional ids of 100 characters, and `status` lists no problem. It is killed and restarted.
  By the sizes, the default WAL is not affected.
- **Expected:** all coordinators return, or the ids are refused earlier. **Got:** 5 of the 50 partitions of `__transaction_state` were still offline 90 s after the restart
  ("the state ring has no room").
- **Repeats:** 2 of 2. **Control** (20,000 ids): all return.
- **Cause:** `TransactionShard.reserveSpace` allows 50 times `transaction.state.max.bytes` whatever the WAL's size, whereas `Checkpointer.storeSnapshots` accepts only a third of
  the state ring in handoffs. `GroupService` does bound its limit by `Log.getMaxKeyedSizeBytes`.
- **Suggested fix:** bound the transaction state by the ring too, within the budget that the fix of fleet-3 needs.
- **Script:** `trace/transactional-ids-exceed-wal.py` (about 2.5 minutes if the bug shows).

## Recorded runs

These use the recorder and the checker of `record/`. `trace/extended-run` takes the options of `record/run`, and adds five controllers, empty controller disks
and repeated short pauses of brokers and volume services. All runs move partitions every 0.3 to 0.6 s.

| Run | Options | Faults | Acknowledgements | Result |
|---|---|---|---|---|
| 1 | `record/run`, `fast`, reservations not enforced | 66 | 169,774 | No violation |
| 2 | `aged`, no watchdog | 65 | 199,564 | P11: DeleteTopics by name succeeded at a broker with a stale view, and the topic stayed (admin-2) |
| 3 | `fast`, two brokers, no watchdog, reservations not enforced | 36 | 233,637 | Inconclusive: the runner lost its working directory, so `fault` and `history verify` could not start. The clients' record had no violation; see the leads |
| 4 | As run 3, shorter | 29 | 87,321 | No violation |
| 5 | `aged --wrong-clocks` (three clocks, each 3 days ahead) | 38 | 117,012 | P11: a new, empty topic appeared just after a deletion, 2 s after a cut from all clients ended. Probably a timed-out CreateTopics that TCP delivered late; not traced, and not counted |

## What held

- No run lost, duplicated, reordered or changed an acknowledged record, showed an aborted one, or reported a stale position.
- 320 groups got random classic, KIP-848 and streams requests before, during and after a full WAL, with about 3,300 refusals. No committed offset vanished,
  every pure streams group assigned all its active tasks, and a restart changed no KIP-848 or streams member.
- After a transaction's timeout, a Java 4.4 producer's commit, abort, send and `sendOffsetsToTransaction()` have the same results as on Apache Kafka 4.4.
- Two leads of `record.md` equal Kafka's behavior. `listGroups()` and `listTransactions()` omit entries without an error during a kill or a drain (5 of 1,940 and
  1 of 1,840 calls; Kafka, with three restarts: 73 of 8,810). Kafka also gives `UNKNOWN_SERVER_ERROR` to a KIP-848 member that joins during a classic group's first rebalance.

## Untried leads

- In run 3, the mixed group stalled for 60 s after pauses of both brokers, which may be trace-1 or X20. Timestamp lookups stalled for 80 s without a fault, which may be
  history-2. That record was not kept.
- trace-1 with streams groups and Java consumers. A rollback may also leave a streams member's standby tasks blocked, which the random requests did not check.
- A former coordinator that is cut off from the cluster should keep answering heartbeats, so that two members own one partition.
- By reading, DescribeProducers reports a `lastTimestamp` that is too late after a takeover, because the idle time since the last snapshot is lost.
- From the earlier reports: a batch that was validated for a larger WAL, many slow readers of oversized cold batches, the console's previews, a corrupt frame in a running
  broker's WAL, `firstDirtyTimestamp` after DeleteRecords, markers for 60,000 partitions on a slow broker, and two owners in an online group upgrade.
- Added network delay was not tested, because the kernel has no `netem`.
