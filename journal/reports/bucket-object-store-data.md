# Findings of `bucket` at f30abf4d

The scripts are in `bucket/`, and use `recovery/recovery_support.py`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with the
Python of `.tools/python`. bucket-1 needs `OLD_LAUNCHER`, the launcher of `8f42828f`. The consumers' scripts need `node`, and the checkout's
`.tools/kafka` and `.tools/node_modules`. The suggested fixes are untested.

## bucket-1: a rollback after a lossy restore loses an added partition's records

- **Promise:** C15 (any node can return to the previous release until `finish-upgrade`), and no loss of acknowledged records. **The fix of recovery-6 causes it.**
- **Trigger:** default settings. The current release restores a cluster of `8f42828f` with `--accept-data-loss`. A topic gets a partition, which
  acknowledges 1,000 records from offset 2^30. The controller and the broker are killed, and restart with `8f42828f`. `finish-upgrade` never ran.
- **Got:** the partition is empty, the next record is acknowledged at offset 0, and `status --check` exits with 0. After another upgrade,
  the partition is offline because its WAL's volume has been deleted, and none of 1,010 records can be read.
- **If only the broker returns** (`ROLES=broker`, once): it reports its intact WAL as corrupt, so every partition of that WAL is offline until it is
  upgraded. A broker of `8f42828f` that is assigned the new partition halts in `WalTail.applyBounds` (once).
- **Cause:** `RestoreTransition.applyRestore` sets `Topic.firstOffset` without a feature level. The earlier `TopicTransitions.addPartitions` replays the
  same command with offset 0, and the earlier `TailReplay` skips a first tail that does not start at 0. The changelog's warning is not enforced.
- **Fix:** let a lossy restore raise the feature level, so that earlier nodes refuse to start.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `rollback_after_lossy_restore.py`

## bucket-2: after a bucket's move, uploads to the former bucket are committed

- **Promise:** no loss of acknowledged records; docs/guides/controllers.md: a node with another `object.bucket` or `object.endpoints` uploads nothing.
  This is operator-2 with a copy of the bucket, such as the source of a move or a replica.
- **Trigger:** the bucket is copied with its markers during a full stop, as that page says. One broker keeps the former `object.endpoints`.
  `flush.interval.ms` was shortened, and the balancer was off.
- **Got:** its upload is committed and its WAL freed, while `status --check` exits with 0. After its drain, 1,000 of 1,000 records are unreadable.
  They exist only in the former bucket.
- **Cause:** `BucketMarkers.verifyEndpoint` tests only that a constant key exists, which holds for every copy.
- **Fix:** also require a backup at least as new as the leader's last stored one. That excludes a stale copy, but not a live replica. For both, the leader
  must find a key that this broker process wrote in its own bucket before it accepts the first flush.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `outdated_bucket_after_move.py`

## bucket-3: KafkaJS never passes a lost range

- **Promise:** W16, K5; docs/internals/failover.md: with `earliest`, a consumer continues after the range. `8f42828f` has the bug too.
- **Trigger:** a KafkaJS group with `fromBeginning` reads a partition with 20 records, an abandoned WAL and 10 later records.
- **Got:** one reset and replay, and then neither a record nor an error for the remaining 33 s. kafka-python received the later records.
- **Cause, by reading:** `LostTails.createTail` covers the range with a batch without records, which a Fetch returns alone. KafkaJS advances only by records,
  including control records, so it repeats that Fetch. `ChainReader.replaceEmptyResult` (history-1) relies on the same kind of batch.
- **Fix:** do not end a response with only empty batches while later records are readable, or end the range with a control record.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `consumers_stop_at_lost_range.py` with `CLIENTS=kafkajs`

## bucket-4: a Java consumer with `by_duration` replays without end at a lost range

- **Promise:** W16, W7. `8f42828f` has the bug too.
- **Trigger:** as in bucket-3, with `auto.offset.reset=by_duration:PT1H` and some records that are older than an hour.
- **Got:** the same 10 records about 1,200 times in 30 s, none of the later ones, and no exception.
- **Cause:** `FetchEvaluator.findNextLostRange` assumes that every Java reset goes to the log start, so `LostRangeTracker.recordFetch` ignores a rewind
  to the result of a timestamp lookup.
- **Fix:** count a Fetch at the offset that the connection's last lookup returned as a reset.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `consumers_stop_at_lost_range.py` with `CLIENTS=java-by-duration`

## bucket-5: a lossy restore reuses the offsets that followed an `abandon-wal`

- **Promise:** C13; docs/guides/controllers.md: "no offset is assigned twice". The fix of recovery-6 does not cover it.
- **Trigger:** default settings. A WAL is abandoned, and the partition acknowledges 1,000 records. Before the next backup, the controller's disk and both
  mirror volumes are lost.
- **Got:** after `--accept-data-loss`, the same 1,000 offsets from 1073741824 are acknowledged for other records.
- **Cause:** `RestoreTransition.applyRestore` calls `WalTransitions.abandonWal`, so both skip 2^30 offsets from the same start.
- **Fix:** let a restore skip more offsets than `abandon-wal`, or store a backup before an abandoned partition reopens.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `lossy_restore_after_abandon.py`

## bucket-6: KafkaJS stops in a compacted topic, without any fault

- **Promise:** W7, K5. The fix of history-1 does not help this client. `8f42828f` has the bug too.
- **Trigger:** a compacted partition has 1,000 keys and then a tombstone, which expires. 300 more records of 1 KB follow. The history's intervals,
  `flush.interval.ms`, `segment.ms` and `delete.retention.ms` were shortened.
- **Got:** a new KafkaJS group stops after offset 999, and lacks the 300 later records after 20 s. librdkafka reads them all.
- **Cause, by reading:** `KeyFilter.filterBatch` keeps the last batch without records. `BatchReader.assembleResult` does not continue into a large
  extent of another object, so the response has only that batch. KafkaJS advances only by records, and repeats the Fetch until the extents change.
  Kafka may do the same at the end of a segment, which was not compared.
- **Fix:** continue a read until it has a batch with records, or reaches the Fetch's end offset. That would also fix bucket-3.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `kafkajs_stops_at_empty_batch.py`

## The changed tests

These verdicts are by reading; the tests were not run.

| Test | Verdict |
|---|---|
| `TakeoverTest` | Justified, but **less strict**. The limit is now the largest of eight samples, up to 2.6 MB instead of as little as 1.1 MB, while the large backlog still has one sample. Extra reads of up to 1.5 MB can pass. Take the same eight samples at 80 MiB, and compare the maxima |
| `MirrorTest` | As strict: the added second precedes the election of the empty controllers |
| `BackupTest` | As strict: the marker adds exactly one GET, so the truncated backup is still read once |
| `StoredClusterTest` | `firstOffset` is compared exactly. The snapshot's comparison is justified for format 2, but **slightly weaker for 0.1.0**, whose snapshot may now lack the last command too. Require 0 later commands there |
| `WalRecoveryFuzzTest` | Only adds an expected failure |
| `ObjectStoreFaultTest` | Justified, with the same assertions and a more exact precondition. Lost responses remain in this class only at 2% |
| `AbandonWalTest` | As strict: exact lists, and three more checks. It expects the replay that the fix of recovery-4 documents |
| `LostRangeTrackerTest` | Justified: the removed test asserted the wrong answers of recovery-4. No case has a reset to a timestamp (bucket-4) |

## What held

`upgrade_under_load.py` compares acknowledged and stored records of plain, trimmed and compacted topics in five codecs. It also checks 50 timestamp
lookups and runs `history verify --read-data`. Object faults were 30 times as frequent as by default, and the erase deadline was 40 s.

- Partitions that were added after a lossy restore kept every expected record of 46,800 sends through controller kills, a pause and another restore.
- Two clusters of `8f42828f` kept every expected record of 111,000 sends through kills, pauses, upgrades and rollbacks in random order, and restores by
  the earlier release. Each had three controllers, two volume services and two endpoints.
- In both, an injected fault in one listing ended `history verify`, which does not retry. It was run again only in the second, and passed.
- A third such run had two restores by the current release. An error of the script ended its check after two complete partitions.

## Untried leads

- kafka-go and Sarama probably depended on the redirection that the fix of recovery-4 removed. If they do not rewind from an offset between the earliest
  and the latest, they now stay at a lost range. They were not run, because the Go module proxy was unreachable.
- `MirrorCheck.waitUntilIdle` refuses a copy only if all its peers answer. A copy of two of three controllers keeps waiting, and takes the mirror over at
  the live cluster's next pause of one second.
- `quorum restore --accept-data-loss` lacks `open-gate`'s check of the storage. With a wrong volume service, it stores a generation that every later restore
  prefers to the intact mirror.
- With `controller.backup.interval.ms=0`, an earlier release's bucket may have neither a backup nor markers, so a broker that is upgraded first uploads nothing.
- Only read: `history repair`, large zstd windows, late PUTs beside erasure, the mirror's delayed writes, and reordered volume services.
