# bucket-5: a lossy restore reused the offsets that followed an `abandon-wal`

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

By reading, another case remains: a recoverer uploads the lost tail and is replaced before its handoff, so its successor skips
2^30 offsets again. A lossy restore before the next backup continues at that same offset.
No fix was tried. The successor could end the tail at its recorded `LostRange`, but the controller drops that range once the
log start passes it, and a recoverer of the previous release would still skip again.

## Test

`FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsThatMayHaveFollowedAnAbandonedWal`, and the supervisor's
`TakeoverTest.reopensPartitionsOfAbandonedWalOnlyAfterABackup`.

`FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsAfterAnAbandonedWalThatNoBackupHas` shows the first remaining case, and
`aLossyRestoreSkipsTheOffsetsAfterTheReplacedRecovererOfAnAbandonedWal` the second, on the controller's state alone. Both are expected to fail.
