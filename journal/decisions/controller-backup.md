# Controller backup and restore

## Problem

If all controllers lose their disks, the bucket has up to 1.8 PB that nothing indexes. A copy of the state is not enough,
because the cluster moves on: compaction deletes objects that the copy refers to after 60 s, WALs are trimmed and deleted,
and epochs, producer ids and offsets are issued.

## Keeping the backup restorable

| Option | Assessment |
|---|---|
| Back up more often than `history.delete.delay.ms` | Depends on clocks, and on backups never failing while deletions succeed |
| Keep several backups | Holds dead objects for as long, and only the newest is ever the best one |
| Record the backup's version in the state machine | A command and a version in each dead object, for something that only the leader needs |
| **The leader withholds a deletion until the object is dead in its last stored backup** | Chosen. No format change. A new leader starts with an empty set, and a withheld deletion starts a backup at once, so short delete delays keep working |

With the filter removed, `BackupTest` finds missing objects (`simulation/check-guards backup-retention`).

## What a restore does with WALs

Since `controller-mirror.md`, this section applies only to `--accept-data-loss`.

Recovering the surviving volumes would save the last minute. But the backup's tails no longer match them: a WAL may have
been trimmed past a tail's start, and a partition may have moved through WALs that the backup does not know. That needs a
second, rarely run recovery protocol which merges volumes by leader epoch. It was not built. The restore declares every
WAL lost, which reuses `abandon-wal`, and skips 2^36 versions, epochs and producer ids, 2^20 leader epochs and 2^30
offsets. The largest remaining loss is the consumer offsets, which are in the objects as a log but are loaded only from
partition state; replaying that log would be the next step.

## Failures

- The first restore wrote only the snapshot file. Ratis found the directory unformatted, cleared it, and the controllers
  founded a new, empty cluster without any error. Only the test with real processes showed it. The restore now formats the
  directory through Ratis first.
- Writing the restored state back as the newest backup would make a second restore skip ids again. It was rejected, because
  a rehearsal against the production bucket would then hide every later real backup.
