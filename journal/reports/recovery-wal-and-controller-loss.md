# Findings of `recovery` at 8f42828f

The scripts are in `recovery/`, and use `operator/support.py`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with the
Python of `.tools/python`. recovery-2 also needs the checkout's `.tools/kafka`, and recovery-5 needs `OLD_LAUNCHER`, the launcher of `8e5387d`.
Each bug showed in 2 of 2 runs of its script, and each control passed once. None shows in plain use: recovery-1 follows an operator's
mistake, and the others follow the loss of a volume, but break promises about what survives it. The suggested fixes are untested.

| Id | Kind | Promise | What happens |
|---|---|---|---|
| recovery-1 | hang, blocks recovery | C6, C10, C11 | After `open-gate` on a copied controller, the live cluster's restore never ends |
| recovery-2 | skipped records | W7, B4, W16 | A Java group at the first offset after a lost range is reset |
| recovery-3 | skipped records | W7, P10 | A read_committed consumer that started after a loss is reset by a plain move |
| recovery-4 | wrong answer | W7, W16, K1 | After a prefetch has reached a lost range, a seek to the beginning skips the intact records |
| recovery-5 | wrong answer | W16, P9 | Abandoning a WAL of 0.1.0 exposes aborted records |
| recovery-6 | wrong answer | C13 | After a lossy restore, a recently added partition assigns its offsets again |

## recovery-1: `open-gate` on a copy blocks the live cluster's restore

- **Promise:** C6 ("a copied data directory does not serve beside the live cluster"), C10, C11.
- **Trigger:** default settings. A copy of the controller's directory, not older than the latest backup, starts with its own volume service and the same
  bucket. `quorum status` names `open-gate --confirm` as one of two remedies, and the operator runs it. The copy is stopped. The live cluster stores
  another backup, and later loses its controller's disk.
- **Expected:** the copy is refused, and the restore succeeds. **Got:** the copy leads. The live cluster's `status --check` exits with 0. Its
  `quorum restore --into` prints nothing and had not ended after 50 s.
- **Control** (no `open-gate`): the restore keeps 1,000 of 1,000 records. A copy that was older than the latest backup was refused.
- **Cause, by reading:** `MirrorLeader.replaceMirror` stores generation 1, which the live leader never notices. `MirrorRestore.selectSource` compares
  only indexes, so it prefers the newer backup of generation 0. `fenceAndRestore` fences that mirror, cannot store generation 1, and calls
  `restoreState` again without a limit. Before that backup, it would select the copy's state instead. The cluster id is equal, so a check of it
  (admin-4) does not help.
- **Fix:** refuse `open-gate` if the volume service is not the one that held the mirror. Report a later generation in the bucket as a problem. If the
  newest backup belongs to an earlier generation, let the restore name both states and take a choice, and number its generation after the last stored one.
- **Script:** `open_gate_on_copy_blocks_restore.py` (about 130 s)

## recovery-2: a group at the first offset after a lost range is reset

- **Promise:** W7, B4. W16 resets only a consumer at or inside the range.
- **Trigger:** a Java group reads offsets 0-999 and commits 1000. The partition moves and receives offsets 1000-1999. The former WAL is lost before
  its upload, and `abandon-wal` reports "loses offsets 0 to 999". The group resumes with `auto.offset.reset=latest`, the default. The balancer was off.
  A frame that is found corrupt after a takeover leaves the same kind of range.
- **Expected:** offsets 1000-1999. **Got:** none of them, and no exception. The group commits 2000.
- **Control** (offset 1000 is committed without a leader epoch): none skipped. A librdkafka group that resumed in the same way skipped none.
- **Cause:** `OffsetForLeaderEpochHandler.findEpochEnd` answers the lost epoch with the range's `startOffset`, also for a sealed tail whose end is known.
  The client truncates its position to that offset, gets `OFFSET_OUT_OF_RANGE` and resets.
- **Fix:** answer with the range's `endOffset`. A position inside the range already gets an error from Fetch.
- **Script:** `position_after_lost_range_is_reset.py`, with `GroupReader.java`

## recovery-3: a consumer that started after a loss is reset by a move

- **Promise:** W7, P10.
- **Trigger:** a partition has a lost range of leader epoch 0. Later, a read_committed librdkafka consumer starts at the end while a transaction is open.
  The transaction commits, and the partition moves before the consumer has fetched a record. The script pauses the consumer for that. The balancer was off.
- **Expected:** 1,000 committed records. **Got:** none, and no error from `poll()`. The consumer was 100 offsets past the range.
- **Control** (no open transaction at the start): none skipped.
- **Cause:** `ListOffsetsHandler.findOffset` gives a last stable offset below the high watermark the leader epoch 0, and
  `OffsetForLeaderEpochHandler.findEpochEnd` reports a truncation of that epoch. This is the line of core-1, but that bug's suggested fix,
  `topic.firstLeaderEpoch()`, still returns the lost epoch.
- **Fix:** apply `getEarliestLeaderEpoch` to the last stable offset too.
- **Script:** `stable_offset_has_lost_epoch.py`

## recovery-4: a seek to the beginning skips the records before a lost range

- **Promise:** W7, W16, K1. docs/internals/failover.md describes the redirection only for `auto.offset.reset=earliest`.
- **Trigger:** offsets 0-999 survive before a lost range. A librdkafka consumer with `auto.offset.reset=error` polls one record at offset 900, while its
  prefetch reaches the range. It assigns `OFFSET_BEGINNING`, and does so again after an error. Only `flush.interval.ms` was shortened.
- **Expected:** offsets 0-999, and then the error. **Got:** the first attempt fails without a record. The second starts at offset 1073742824 without an error.
- **Control** (no earlier fetch): all 1,000 records.
- **Cause:** `LostRangeTracker.redirectReset` takes every lookup of the earliest offset after an error on that connection for an automatic reset.
  It answers with the range's start and then its end, never with the log start.
- **Fix:** always return the true earliest offset, and use the rewind of `LostRangeTracker.recordFetch`, as compacted topics do. That costs a replay.
- **Script:** `seek_to_beginning_skips_records.py`

## recovery-5: abandoning a WAL of 0.1.0 exposes aborted records

- **Promise:** W16 ("aborted records stay hidden"), P9.
- **Trigger:** under 0.1.0, a transaction's records are uploaded and its abort marker is in the WAL. The volume is lost during the upgrade's full stop,
  and the current release abandons the WAL. Only `flush.interval.ms` was shortened.
- **Expected:** no record. **Got:** a read_committed consumer receives 1,000 of 1,000 aborted records.
- **Control** (the current release wrote the WAL): none.
- **Cause:** a version 1 `Tail` has no `openAtStart`, and `LostTails.createTail` takes the empty list for "no open transaction", so it writes no marker.
- **Fix:** mark such a tail's transactions as unknown, and derive them from the batch headers of the uploaded extents before the partition reopens.
- **Script:** `upgrade_loss_exposes_aborted.py`

## recovery-6: a lossy restore lets a partition assign its offsets again

- **Promise:** C13; docs/guides/controllers.md says that "no offset is assigned twice".
- **Trigger:** default settings. A topic grows after the latest backup, and the new partition acknowledges offsets 0-999. The controller's disk and both
  mirror volumes are lost. After `--accept-data-loss`, the topic grows again.
- **Expected:** unused offsets. **Got:** offsets 0-999 of the same topic and partition are acknowledged for other records.
- **Control** (the backup has the partition): no offset is reused.
- **Cause:** `RestoreTransition.applyRestore` skips offsets and leader epochs only for existing partitions, and `TopicTransitions.addPartitions` always starts at 0.
  By reading, the same holds for a topic that is created again under its name.
- **Fix:** record a first offset and leader epoch for the later partitions of each restored topic.
- **Script:** `lossy_restore_reuses_offsets.py`

## What held

Each case ran once. No run had continuous load or random faults.

- The volume of a live broker was deleted during an object store outage, with 60 MB not uploaded. All 6,100 records were readable afterwards.
- A damaged frame deep in a backlog, which the takeover does not read, was reported by `status --check`, and the consumer stopped before it.
- A restore beside a running broker kept 1,000 records and 31 topics.
- By reading, the controller's transitions depend on no unordered iteration and on no state outside the snapshot. The history's and the fleet's
  transitions of 0.1.0 showed no difference that changes a replayed entry's effect on records.

## Untried leads

- `MirrorReader.finishReplay` compares two reads that are 3 s apart. If the volume service stalls between them, the second read can precede the live
  controllers' next heartbeat, so a restore with other `controller.addresses` would fence a live cluster (C12).
- `history repair` takes four damaged responses for a damaged page (`BlockReader.retryRange`). With `corrupt` bodies from the store, storage-7 may therefore
  remove pages from an intact bucket. No case of `history repair` was run.
- `abandon-wal` needs no `--force` for a RETIRED WAL without a volume, although its live broker may still have every record in memory.
- `abandon-wal --force` for one damaged frame also discards partitions whose tails are fully readable (its report listed one).
- The loss of a live broker's volume with a backlog beyond the hot cache.
- An `abandon-wal` after the latest backup, and then a lossy restore, should both continue at the same offset.
- `RestoreTransition` skips neither topic numbers nor `firstLeaderEpochsByNameHash`, and keeps spare volumes that have since held a WAL.
- `tidelog down` on a copy of a running local cluster's directory should stop the original, because `PidFile` does not record the directory.
