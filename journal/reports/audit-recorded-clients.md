# Findings from recorded clients and the earlier reports' leads (commit 5a5df216)

Scripts are in `audit/`. Call each as `$PYTHON SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with a Python that has `confluent_kafka`.
The worst are audit-5, which is a client defect, and audit-1.

## audit-1: a broker keeps acknowledging writes into a WAL that it has reported as corrupt, and the only remedy discards them

- **Promises:** W1, W12. The damage itself is excluded (X2, J34). This bug widens its loss to later, undamaged records of every partition on that broker.
- **Trigger:** one bit of a frame that is not uploaded changes on the volume, after that frame has left the hot cache. An object store outage causes
  that backlog. `cache.hot.bytes=16MiB` only reduces its size from 1 GiB.
- **Effect:** `status` reports `WAL_CORRUPT`, but the broker keeps its partitions. Ten seconds later it acknowledged the first 100 records of another partition,
  and never uploaded them. After a kill, `abandon-wal --force` discarded all 100. By reading, the broker continues until its WAL is full, which is gigabytes by default.
- **Cause:** `Flusher.failFlush` only calls `reportCorruptWal` and retries. Every flush starts at the oldest segment, so no later one is uploaded, and nothing retires the WAL.
- **Repeats:** 2 of 2. **Control** (the same outage and kill, without the damage): all 100 remain.
- **Suggested fix:** retire a writer's WAL, as `WriterWal.failWrites` does, when its own flush finds corruption. Later writes then go to another volume.
- **Script:** `audit/corrupt_wal_accepts_writes.py`.

## audit-2: key compaction keeps a small `compact,delete` partition from expiring

- **Promises:** H7, H9. The effect is that of history-7, but it needs no merge, so a fix of merges leaves it. Not compared with Kafka, whose cleaner also joins segments.
- **Trigger:** no fault. A `compact,delete` partition of under 1 MiB gets new keys, and is compacted more often than its `retention.ms`.
  The script shortens the maintenance intervals, and prevents merges.
- **Effect:** with a retention of 20 s, offset 0 was still served after 81 s.
- **Cause:** `PartitionCleaner.addBatch` ends an extent only by size, so each pass gives the oldest records the newest record's timestamp.
- **Repeats:** 2 of 2. **Control** (`cleanup.policy=delete`): the oldest record was 22 s old.
- **Suggested fix:** if the policy deletes, end an extent once its batches' timestamps span a sixteenth of the retention.
- **Script:** `audit/compaction_extends_retention.py`.

## audit-3: a deleted record with a future timestamp keeps blocking key compaction

- **Promise:** H14.
- **Trigger:** no fault. A `compact,delete` topic has `min.compaction.lag.ms`, a pass stops at a record whose timestamp is 50 minutes ahead, and DeleteRecords removes that record.
- **Effect:** with `max.compaction.lag.ms=10000`, a later value was still served 60 s after its tombstone. By reading, this lasts until the deleted record's timestamp,
  which is at most an hour ahead unless `message.timestamp.after.max.ms` is raised.
- **Cause:** `RootEditor.applyRetention` drops extents without updating `CleanerState.firstDirtyTimestamp`, so `KeyCompactionPlanner.isDue` plans no pass.
- **Repeats:** 2 of 2. **Control** (a current timestamp): the value is removed.
- **Suggested fix:** recompute the dirty size and timestamp when extents above `cleanOffset` are dropped.
- **Script:** `audit/deleted_record_blocks_compaction.py`.

## audit-4: after a takeover, DescribeProducers reports idle producers as just active

- **Promises:** K1, "Faults cost time, never a right answer". Minor.
- **Trigger:** default settings. A producer with an open transaction is idle for 40 s, and its partition's owner is killed.
- **Effect:** `lastTimestamp` advances by 40.5 s. By reading, `kafka-transactions.sh find-hanging` then overlooks that transaction for another 15 minutes,
  and the expiry of P5 starts again.
- **Cause:** `ProducerTable.timeSeconds` is stored only in snapshots, which `Checkpointer.startRotationIfDue` writes by size. `TailReplay.replayBatch` gives every later batch the snapshot's time.
- **Repeats:** 2 of 2. **Control** (a drain): it changes by 1.5 s.
- **Script:** `audit/takeover_resets_last_timestamp.py`.

## audit-5: a default librdkafka consumer that closes commits transactional records that it never delivered

- **Promises:** W7 (consumers never skip), K5. **It is a client defect, and Apache Kafka 4.4 gave the same result.** The documents and known issues do not name it.
- **Trigger:** no fault, default settings. A group member of confluent-kafka-python 2.14 calls `close()` while its prefetch queue has records and a later transaction marker.
- **Effect:** the group's position passes the marker. A member polled 10 of 100 committed records and closed, and its successor received none of the other 90.
  A recorded run found it first: its group skipped 26 offsets, among them a non-transactional record, and resumed directly after a marker.
- **Cause** (inferred from the behavior; the library's source was not checked): while `close()` empties the queue, librdkafka discards the records but stores the markers' offsets, and then commits.
- **Repeats:** 4 of 4 rounds on two clusters, and 2 of 2 on Kafka (`PEER_BOOTSTRAP`). **Control** (no transactions): none is skipped.
- **To avoid it:** set `enable.auto.offset.store=false`, and call `store_offsets()` for each processed record; none was skipped then. A broker cannot tell this commit from a correct one.
- **Script:** `audit/close_commits_undelivered_records.py`.

## audit-6: DeleteRecords succeeds at a partition's former owner, while the new owner still serves the records

- **Promise:** H8 ("at once"). Minor, and it needs two faults.
- **Trigger:** a DeleteRecords request has checked one partition and waits for another that is paused. The first moves meanwhile, and its new owner is then cut off from the controller.
  The script pauses the second through a topic deletion that waits for a third, cut-off broker.
- **Effect:** the response has the new low watermark and no error. The owner returned the deleted record for another 1.5 s, and still reported the old earliest offset after that.
- **Cause:** `DeleteRecordsHandler.commitDeletions` waits only for its own broker's view, and does not check that it still owns the partition.
- **Repeats:** 2 of 2. **Control** (the new owner keeps the controller): the record is gone at once. Moves with 15% packet loss did not show it in 3,200 deletions.
- **Suggested fix:** once the view has the command, answer `NOT_LEADER_OR_FOLLOWER` for a partition that has closed. By reading, `ControllerAccess.awaitVersion` also
  succeeds at its deadline without that view, which should be a timeout here.
- **Script:** `audit/move-revives-deleted-records`.

## Recorded runs

`audit/run` records Java and librdkafka clients, and `audit/check_audit.py` compares every read and lookup with the sends. The topics mix transactions, tombstones,
all codecs, unordered timestamps, DeleteRecords, retention by size, and changes of policy, codec and timestamp type. The checker reported each of seven alterations of a record.
`audit/run --groups` sends random classic, KIP-848, streams, offset and transaction requests, and compares each OffsetFetch with a model.

| Run | Options | Faults | Sends | Result |
|---|---|---|---|---|
| `audit/run` | Extents of 16 KiB | 16 | 129,370 | No violation |
| `audit/run` | Values of up to 6 MB, a cleaner map of 2 KiB, `broker.suspicion.timeout.ms=400`, reservations not enforced | 32 | 208,741 | Two retriable `KAFKA_STORAGE_ERROR` while every object read was damaged. The checker now accepts those |
| `audit/run` | Extents of 2 KiB, a move every 250 ms | 13 | 205,522 | audit-5 |
| `audit/run --groups` | 24 groups, a coordinator move every 250 ms | 25 | 71,240 OffsetFetch | No violation |
| `record/run` | `fast` | 47 | 152,000 | No violation |
| `trace/extended-run` | `aged --wrong-clocks`, five controllers, reservations not enforced | 67 | 167,372 | No violation |
| `audit/run` | Only cuts of the controller leader together with a broker | 4 | 81,441 | No violation |
| `record/run` | `default --lasting` | 3 | 57,364 | M15: a broker that no client reached got its full share back, and a transactional client stalled for 90 s. This matches record-9, and was not repeated |

The `fast` and `aged` runs with the recorder of `record/` also had seven incomplete listings (listener-2), and the `IllegalArgumentException` of `listTransactions()` that `listener.md` describes.

| Promises | Coverage by these records |
|---|---|
| B1 to B5, W1 to W4, W6 to W10, M1, M15 (three kinds of cut), P1, P4, P5, P9 to P12, G1 to G3, H3, H4, H6, H8, H11 to H13 | Checked. The 5 s bound only without faults and below a load of 1.5 per core; expiry only for not being early; H4 only for content |
| B11, M3 to M6, M8, M10, M19, P2, P3, H20, H22, H23, C1, C3, K1, K13, V1 | Exercised, and checked only through their effect on clients, without their time limits |
| B6 to B10, B12 to B17, W5, W11 to W16, the other M, P6 to P8, G4 to G9, the other H, C and K, all of S, L and O, V2 to V13 | Not checked. They need scale, full budgets, long outages, the bucket's bytes, restores, security, operator commands or other back ends |

## Leads of the earlier reports

| Report | Tried | Only read | Not tried |
|---|---|---|---|
| core | Transactions (held); damage to WAL files (audit-1) | A batch validated for a larger WAL: the smallest writable WAL sets the limit. Over five batches in flight, acks=0 and the sequence wrap have fixes | Slow cold reads, slow readers of large batches, 130 waiting consumers, console previews, the thread balancer |
| record | Five controllers, reservations not enforced (held); `UNKNOWN_TOPIC_ID` (seen once, for a topic that was gone); incomplete listings and `fromClassicGroup` (seen, known) | Late commands of a fenced broker | J4, the stalled librdkafka group, restores, added delay, high throughput |
| trace | `lastTimestamp` (audit-4); two owners in an online upgrade (none in 2,089 descriptions); stalls (a mixed group took 60 s once and classic members up to 58 s, not traced; lookups did not stall) | A former coordinator's heartbeats, which the code allows on purpose | trace-1 with streams groups; markers for 60,000 partitions |
| storage | `firstDirtyTimestamp` (audit-3); a corrupt frame (audit-1) | A resumed producer's late retry | storage-3 and -5 with defaults, `NoSuchKey` on PUTs, versioned buckets, H18 |
| history | `compact,delete` (audit-2); compressed extents under faults, empty cold reads, one wrong clock for offsets (held) | Erasure's shortcut and repeated subtraction, which can only delay erasure | Folded staged objects, `history repair`, a missing object, several endpoints |
| coordinators | Stale timers after an unload, rollbacks, cuts between brokers (no offset was lost) | The expiry timer after moves | A static member's lost leave, streams tasks after a rollback, Streams applications, ACLs, the WAL's reserve |
| owners | The lowest `broker.suspicion.timeout.ms` (held); the coordinator fixes under random requests (held); a deposed leader beside a broker (held) | | Offsets and epochs of `8f42828f` after an upgrade; `HandoffBatches` beside a full state ring |

These also held: 157 re-creations of a topic beside a coordinator with a lossy link lost no commit and inherited no position, and a librdkafka transaction across
a re-creation gets an abortable error and then continues.

## Untried leads

- audit-5 at a rebalance, a `pause()` or a `seek()`, and with librdkafka 2.0.2.
- The exhaustion of a Java producer's epochs (32,766 transactions) under faults.
- Java consumers that pause and seek within a fetch session of cold reads.
