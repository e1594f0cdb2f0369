# The operator's tools, retention and erasure

Tested at `bce3e774`. No run lost an acknowledged record beyond the ranges that a lossy restore reported, and none left a deleted record in
the bucket. The scripts are in `runbook/`. The suggested fixes are untested.

## runbook-1: a restore fences a live cluster while the volumes' writes stall

- **Promise:** C12. The fix of tools-4 does not cover it.
- **Trigger:** the volume service delays the writes of all hosts for 12 s, and answers reads (`late-write=1`). A `quorum restore` with its own
  `controller.addresses` runs beside three live controllers.
- **Got:** the restore exits with 0. The live leader reports that its mirror is fenced, and serves no more until another restore.
- **Cause:** `MirrorReader.observeHeartbeats` extends its observation only after a slow read, so stalled heartbeats look like stopped controllers.
  `writeFence` then waits for the stall's end, and nothing checks again.
- **Fix:** write an unused block in each round, and count only the rounds whose write has completed in time.
- **Repeated:** 2 of 2 runs. The control refused.
- **Script:** `restore_in_write_stall.py`

## runbook-2: `inspect-wal --verify` reports an intact WAL as corrupt

- **Promise:** O11. `WAL_CORRUPT` recommends this command, and the next step for a corrupt WAL is `abandon-wal --force`.
- **Trigger:** plain use with default settings. The data ring wraps between two rotations of the snapshots, here with 4.5 GB in batches of 500 KB.
- **Got:** exit code 1 with `CorruptWalException: Invalid frame at position=0`, for the idle WAL and after its broker's kill. The WAL is then recovered.
  The table lists uploaded offsets too: 4.5 GB in a WAL of 4 GiB.
- **Cause:** `WalInspection.inspectWal` does not advance the replayed tails to the controller's `startOffset`, so `startPosition` is in a
  reused segment. `InspectWalCommand.listCurrentTails` has those offsets, and passes only the keys.
- **Repeated:** 1 of 1 run with defaults (`DEFAULTS=1`), and 2 of 2 with a WAL of 64 MiB. The control passed.
- **Script:** `inspect_wal_after_wrap.py`

## runbook-3: a copied controller takes the mirror over while the volumes' writes stall

- **Promise:** C6. The known issue of tools-4 names only a paused leader and the end of a pause.
- **Trigger:** the stall of runbook-1 for 15 s. A copy of the only controller's directory starts at its beginning, on other ports.
- **Got:** the copy serves, and the live controller reports that another leader has taken over the mirror.
- **Cause:** `MirrorCheck.waitUntilIdle` likewise repeats its observation only after a slow read.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `copy_in_write_stall.py`

## runbook-4: `status --check` keeps failing for an erasure job that is no longer due

- **Promise:** O8 (`MAINTENANCE_FAILING`: a job keeps failing).
- **Trigger:** an erasure job fails five times at a corrupt object. DeleteRecords past that object, the documented remedy, lets it be deleted.
  `history.erase.deadline.ms` was 32 s.
- **Got:** 60 s later `history verify --read-data` passes, and `status --check` still reports the job. After repairs of index pages under load,
  four such warnings also outlasted a restart of the cluster.
- **Cause:** `JobTable.listProblems` lists a record until its job succeeds. A group without releases is never planned again, so by reading the warning
  lasts for at least 48 hours, or until `history jobs --retry`.
- **Fix:** omit the record of a group that has no due release.
- **Repeated:** 3 of 5 runs, so exit code 0 proves no fix. In the others, a retry probably fell between the release and the object's removal from
  its usage table. The control passed.
- **Script:** `resolved_job_stays_reported.py`

## runbook-5: `HISTORY_UNREADABLE` misses two kinds of stopped consumer

- **Promise:** the fix of J29; docs/guides/operations.md: a consumer has reached a corrupt block, and that read still fails.
- **Got:** `status --check` exits with 0, and the extent is unreadable.

| `TRIGGER` | Case | Cause |
|---|---|---|
| `timestamp` | A consumer's lookup of its start time fails at the extent | `ColdReader.findOffset` records no failure |
| `second-extent` | Consumers reach two corrupt extents of a partition and leave. Only the first is restored | `UnreadablePartitions` keeps one range for each partition |

- **Repeated:** 2 of 2 runs of each. An earlier run of the second passed, because a Fetch outlasted the restoration; the script now waits for it.
  The control passed.
- **Script:** `status_misses_unreadable_history.py`

## What held

`deletion_under_load.py` writes to topics with DeleteRecords, both retention limits, key compaction and transactions, and deletes other topics.
It compares repeated scans with the acknowledged records. After the erase deadline of 64 s, it searches the bucket's files for every value that is
no longer readable, and runs `history verify --read-data`.

| Run | Records | Faults | Result |
|---|---|---|---|
| Seed 1 | 58,000 | 11 kills, pauses, drains, repairs and full stops | Held |
| Seed 2 with `OLD_LAUNCHER` | 98,000 | 15, with nodes of either release and a restore by `8f42828f`; then `finish-upgrade` | Held |
| Seed 3 with `lossy-restore` | 79,000 | Restores with `--accept-data-loss` while jobs ran | Every offset that the command listed was readable |
| Seed 4 with `damage` | 69,000 | 45 index objects zeroed in 7 rounds, and repaired up to 25 s later | Only runbook-4 |
| Seed 5 with both | 71,000 | A lossy restore, then 4 rounds of damage and repair | Only runbook-4 |
| Seed 6 | 71,000 | 15 kills, 2 pauses and 2 restores | Held |
| `tools/operate_under_load.py` with `MIXED=1` and seed 901 | 86,000 | A restore, 2 replaced controllers, 3 repairs, a drain and 11 kills | Held |

The jobs and planners behind history-16, operator-17 and J55 were also read, and showed no path that deletes a live block. The fixes of bucket-6
and J38 were only read. That of operator-6 ran only in the script of runbook-2.

## Untried leads

- A restore whose first read follows the end of an outage that lost the controllers' heartbeats. Only a slow read within the observation extends it,
  and a lost heartbeat is repeated after 6 s.
- `ReattachingVolume` makes its ten attempts without a delay, which may not outlast a detachment on EBS.
- A block of two overlapping uploads may keep records below a later DeleteRecords in the preceding extent, because only the first extent is trimmed.
  No way to cause such an overlap was found.
- runbook-4 with a key compaction whose topic is no longer compacted.
- The 2 minutes of H10 with default settings and all 32 shards due on one broker; erasure in a versioned bucket; data of 0.1.0.
