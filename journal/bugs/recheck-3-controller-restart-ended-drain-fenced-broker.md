# recheck-3: a controller restart ended the drain of a fenced broker

**Found by** the independent check of the fix of [listener-1](listener-1-broker-drained-exited-after-drain-cancel.md), which caused it. The broker rejoined although nobody had cancelled its drain.

**Cause.** Cancellations were known only in memory, so a leader that had loaded a later snapshot refused the broker's request to resume.

**Fix.** The snapshot has the version of each broker's first drain since its last cancellation (`UncancelledDrains`). If the broker had seen that version,
the leader accepts the request. Only the leader's check reads it, so stored commands keep their effect.

**Cost.** An appended component of the snapshot, with one entry for each broker id that was ever drained.

**Limit.** The previous release writes its snapshots without it. After one of those, the broker stays.

**Test.** `CommandAdmissionTest.resumesADrainAfterASnapshotIsLoadedUnlessItWasCancelled`.
