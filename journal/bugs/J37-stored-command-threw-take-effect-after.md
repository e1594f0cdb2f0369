# J37: a stored command that threw could take effect after an upgrade

**Found by** reading. A command that throws is rolled back, and stays in the log. If a later release repairs the defect, its controllers apply
that entry with another result. The advice was to stop the controllers cleanly first, which the upgrade steps omitted.

**The upgrade from `8f42828f` is not affected.** These are all changes since then in code that `ClusterState.applyCommand` reaches. None removes
or guards an operation that could throw.

| Change | Effect on a stored entry |
|---|---|
| Preconditions, policies and deadlines in commands | Only the leader reads them, before the append |
| `ConflictTracker`, `UncancelledDrains`, the topics' total size, the cached defaults | Additional bookkeeping, which no transition reads |
| A new partition starts at `Topic.firstOffset` | It is 0 until a lossy restore, which raises the feature level |
| `CleanerState.firstDirtyTimestamp` | The only transition that calls `CleanerState.of` reads `dirtySizeBytes`, which is unchanged |
| `OpenTransaction.committedIfLost` | False in that release's entries, and only copied |

So the upgrade needs no further step. A clean stop would not have sufficed either: in a rolling upgrade, both releases apply the same new entries,
and a restore replays the mirror. [formats.md](../../docs/internals/formats.md#feature-levels) now requires a feature level for such a repair.

**Test.** `ReleaseReplayTest` loads the previous release's classes, and applies the same valid, mutated and random commands to both. It compares
each result or exception, and each snapshot. In 200,000 commands, none threw in either release, and nothing differed.
Its history commands are mostly refused, so those rest on the table above and on `StoredClusterTest`.
