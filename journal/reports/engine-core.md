# Independent test of the core, before the fixes of 0.5.0

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.

The worst are engine-2, engine-3 and engine-4. All three are in the new `undelete`, which PROMISES.md predates, so they also cite `docs/guides/undelete.md`.
No fault of the WAL, the handoff or the controllers lost a record. The suggested fixes are untested.

## engine-1: during dual writes, Fetch reports a high watermark below an acknowledged offset

- **Promise:** W8.
- **Trigger:** a WAL gets a successor on the same broker, as after one volume service's restart or `volumes drain`. A Fetch starts after an
  acknowledgement, and its `max.wait.ms` ends during the handoff.
- **Effect:** the response has error 0 and the high watermark of the handoff's start. With the controller's traffic held for 1.6 s, a librdkafka consumer
  with the default wait got `PARTITION_EOF` at offset 2259 after record 2259 was acknowledged, so a reader to the end omits that record. ListOffsets was always right.
- **Runs:** 1 of 1 without a proxy (1 stale response in 6 restarts), and 2 of 2 with `--pause` (5 each). The librdkafka effect showed in 1 of those 2.
  Three random runs had 14, 6 and 3 stale responses, the last with one replica.
- **Control** (`--pause`, no restart): 0.
- **Cause:** `FetchEvaluator.verifyPartition` calls `setOffsets` before it finds the partition PAUSED, and `awaitResumption` sets an error only after
  `partition.pause.max.ms`. Those offsets were current while a pause stopped appends. `DualWriter` now acknowledges batches above them (`WalTail.handoffOffset`).
- **Fix:** when the wait ends on a partition with dual writes, keep waiting or answer with a retriable error.
- **Script:** `dual-write-stale-high-watermark.py [--pause]`.

## engine-2: a restoration discards the offsets of a transaction that commits after it

- **Promise:** B4, G1, P9.
- **Trigger:** a topic is restored under its own name while its groups' coordinator is down. After the broker's restart, a librdkafka producer
  sends offset 200 to a transaction at once, and commits 3 s later. The group was at 100 before the deletion.
- **Effect:** both calls succeed, and the group stays at 100, in 20 of 20 groups. An exactly-once job that restarts before its next commit processes those records twice.
- **Runs:** 2 of 2 with `--restart`. Without the restart, 20 raw clients did not hit the window, which by reading is a few milliseconds (1 run).
- **Control** (the requests start 5 s after the broker is healthy): 20 of 20 at 200.
- **Cause:** a newly loaded shard moves archived offsets back 2 s later (`GroupMetadataPublisher.verifyLoadedTopics`). `OffsetArchive.copyOffset` sees only
  committed offsets, so it writes 100 after the pending 200. At the marker, Kafka's coordinator keeps the offset with the later record.
  The first transaction after the load must therefore span that pass.
- **Fix:** skip a key with a pending offset and repeat the pass after its marker, or refuse TxnOffsetCommit for that topic until the pass has run.
- **Script:** `restoration-overrides-transactional-offset.py --restart`.

## engine-3: `undelete --as` restores the position from before a committed transaction

- **Promise:** B4, G1, P9; undelete.md: records return with "the groups' positions", and a transaction that was open "ends as its producer decided".
- **Trigger:** no fault. A transaction has written an output record and offset 200 of its input topic. The topic is deleted, and the transaction commits.
  The topic is restored with `--as`, with or without a new topic of the old name.
- **Effect:** the output is committed, but the group is at 100, so its input is processed twice. A restoration under the same name gave 200.
- **Runs:** 2 of 2, in both variants.
- **Control** (the commit precedes the deletion): 200 in all variants.
- **Cause:** the deletion's pass in `OffsetArchive.reconcileOffsets` archives the committed 100, and leaves the key with the pending offset for "a later pass".
  No marker starts one. The 200 stays under the old name and id, where the renamed topic's new id no longer finds it, or a new topic's commit replaces it.
- **Fix:** archive the offset when its marker is replayed.
- **Script:** `restored-topic-loses-transactional-offset.py`.

## engine-4: later records with old timestamps make a DeleteRecords final at once

- **Promise:** undelete.md: for six hours it restores records that DeleteRecords removed, except those "that the previous retention would have removed by now". Nearest id: H6.
- **Trigger:** no fault. DeleteRecords hides 400 new records. The next extent has only timestamps beyond `retention.ms`, as in a backfill.
- **Effect:** within 20 s (at an index interval of 2 s), the deletion is listed as `0 offsets` and `FINAL IN 5 h 59 min`. `undelete` succeeds with `Restored 0 offsets`,
  and 0 of 800 records remain. A topic with the same records and retention, but no deletion, keeps all 800.
- **Runs:** 2 of 2.
- **Control** (present timestamps): 800 of 800.
- **Cause:** `ExpirySearch` skips the hidden extents, which have not expired, and finds the expired one behind them. No deletion has shortened the retention, so
  `DeletionTransitions.hideExpiredRecords` calls `discardRecords`, which raises the retained start over the hidden records too.
- **Fix:** without such a deletion, add the expired range to the last pending one instead of discarding it.
- **Script:** `late-record-makes-deletion-final.py`.

## engine-5 (lead 22): a broker that points at a copy of the bucket deletes from the copy

- **Promise:** N22 and H10; controllers.md#the-buckets-markers: such a node "stores nothing and `status --check` fails".
- **Trigger:** a wrong setting. The broker with the lowest id restarts with `object.endpoints` at a copy, and has not yet uploaded anything. A topic's deletion becomes final.
- **Effect:** the topic's object is deleted from the copy, which was taken while that topic existed, and stays in the real bucket. `status` lists no problem.
  A restore from the damaged copy was not run, nor was the orphan scan that should remove the real object later.
- **Runs:** 2 of 2.
- **Control** (the right endpoint): deleted from the bucket, kept in the copy.
- **Cause:** `VerifiedObjectStore.deleteObjects` and `deleteReplacedVersions` check only the marker, which a copy has too. Only PUTs wait for `BucketProbes`.
- **Fix:** make deletions wait for the probe.
- **Script:** `broker-deletes-from-bucket-copy.py`.

## What held

Six random runs had 298,871 acknowledged idempotent records, and 5,388 committed and 2,297 aborted transactions, each also on a compacted topic with tombstones.
No record was lost, duplicated or reordered, no transaction was partial, no key had a wrong value, tail consumers matched the final scans, and no node halted.
In four of the runs, raw requests stored 66,621 batches at their acknowledged offsets, and none of the 1,825 refused with `NOT_LEADER_OR_FOLLOWER` was stored.

| Script | Faults |
|---|---|
| `random-dual-writes.py` | A second fault just after a dual write, behind a delayed controller: 20 with three replicas, 4 with one. Kills and pauses of the broker and of two services; kills of the controller and of all but the object service |
| `random-recoveries.py` | A second fault just after a recoverer had read the WAL: 13 with three replicas, 8 with one. In 12 of them, strace failed a service's system calls with EIO |
| `random-five-controllers.py` | 6 rounds with two old or empty controller disks and one such volume disk, 4 of them with the other two controllers lagging; 2 restores beside running clients, with an old volume disk. 408 DeleteRecords stayed in effect |
| The same with `--full-disks` | Full disks on 2, 3 and 5 controllers, each with a kill of a broker and a service. 394 DeleteRecords stayed in effect |
| `restored-topic-sequences.py` | Six librdkafka producers through a deletion of 40 s and `undelete`. The five idempotent ones lost and duplicated nothing. The script exits with 1 only because it counts a record of a transaction that it aborts |
| `erasure-time.py` and two earlier versions | Deleted topics, DeleteRecords (whole, partial, and 25 in a row), a shortened retention and compaction: all bytes left the bucket by 52% of the deadline |

By reading only: erasure has its own job slot, so key compaction cannot starve it (lead 25). A timed-out `abandon-wal` can only make the transactions that were then open abort (lead 21).

## Untried leads

1. `DeletionTransitions.selectGraceMs` returns 0 for a removed topic, so a deleted topic's rewrites should start after 12 hours instead of 7.5, and `status` should warn only at the deadline.
   Small runs gave 6.9 to 12.4 of 24 hours for topics and for DeleteRecords alike, perhaps because their objects were staged. Try large objects.
2. Undoing a deletion also undoes a later change from `compact` to `delete` (`Retention.mergeLimits`). After a corrected mistake, that turns compaction back on.
3. engine-2 and engine-3 with Java and Streams. engine-5 with the orphan scan, and against the bucket of a running second site.
4. Dual writes into an overflow WAL, and with a recoverer of an earlier release: no feature level guards them.
5. `abandon-wal` and `--accept-data-loss` with hidden records or a deleted topic; Sarama, franz-go and KafkaJS producers through `undelete`.
6. Lead 20 with three retired WALs, lead 23, lead 24, and `history repair` against a copy.
