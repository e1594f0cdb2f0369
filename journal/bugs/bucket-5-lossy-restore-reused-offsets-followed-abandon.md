# bucket-5: a lossy restore reused the offsets that followed an `abandon-wal`

**State:** fixed.
**Test:** `FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsAfterAnAbandonedWalThatNoBackupHas`

A lossy restore skips four ranges of 2^30 offsets, and a partition reopens without a backup only while it has fewer than four. See [the decision](../decisions/three-volume-mirror.md). The rest describes release 0.3.0.

## Finding

The independent test of the bucket and restore fixes abandoned a WAL, wrote 1,000 records, and lost the controller and both mirror
volumes before the next backup. After the restore, the same offsets were acknowledged again.

## Cause

`abandon-wal` and the restore both skipped 2^30 offsets from the same start. A larger constant would only fail after more abandoned WALs.

## Fix

A lost WAL that owns partitions gets a recoverer only after the leader has stored a backup with that loss, which it does at once.
A lossy restore that finds such a WAL assumes that its partitions reopened, and adds a second lost tail of 2^30 offsets.

## Cost

After `abandon-wal` or a lossy restore, partitions reopen about a second later.

## What stays open

The first attempt waited until a backup succeeded. It failed `AbandonWalTest`, which requires partitions to reopen during an outage of
the bucket. A failed backup therefore ends the wait too, and a lossy restore before the next stored one still reuses offsets.

A restore that skips further, such as 2^40 offsets, was considered and not built, because it would break a promise in every lossy restore.
The restore reads the same backup whether or not an `abandon-wal` followed it, since neither the bucket nor the mirror has that decision.
C13 makes it continue 2^30 offsets after the tail's start, and W15 makes `abandon-wal` continue at the same offset. A fix must therefore
change one of these numbers, or keep the partitions offline until a backup succeeds.

## A replaced recoverer

A recoverer uploaded the lost tail, which raised the tail's start, and was replaced before its handoff. Its successor skipped 2^30 offsets
from the new start. No lost range recorded them, and a lossy restore before the next backup continued at that same offset.

A recoverer now ends an open tail at its recorded `LostRange` (`Partition.getLostEndOffset`). If retention has removed that range, the tail
is empty. No command or format changes.

Two cases still skip again, by reading: a successor of the previous release, and a removed range of a tail that may be of release 0.1.0,
which recorded no ranges. A cluster's first topics count as such if all brokers have restarted since the WAL was created.

## Test

`FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsThatMayHaveFollowedAnAbandonedWal`, and the supervisor's
`TakeoverTest.reopensPartitionsOfAbandonedWalOnlyAfterABackup`.

For the replaced recoverer: `FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsAfterTheReplacedRecovererOfAnAbandonedWal`, and
`LostWalTest.aReplacedRecovererDoesNotSkipOffsetsAgain`, which runs the brokers' code with and without the range.

`FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsAfterAnAbandonedWalThatNoBackupHas` shows the open case, and is expected to fail.

## Four abandoned WALs, with retention between them

The leader counted a partition's lost ranges, which retention removes. A fourth abandoned WAL could then reopen it beyond the offsets that a restore skips.

A leader that has stored a backup now counts the WALs abandoned since, which needs no ranges. A new leader adds to the ranges as many as would fit below the log start offset, which bounds the removed ones.

**Cost.** If a new leader cannot store a backup, a partition that has deleted over 3 * 2^30 offsets waits for one after `abandon-wal`.

**Test.** `BackupWriterTest`.
