# public-1: a copy deletes records that its source still has

**State:** fixed.
**Test:** `SynchronizationTest.aCopyHasNoRetentionOfItsOwnAndIsNotCompactedInAPause`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** Kafka keeps whole segments, and a paused link misses a raised `retention.ms`. A promoted topic had 0 of the source's 100 records.

**Cause.** Maintenance applied the copy's own settings.

**Fix.** An unpromoted topic has no retention limits. It is compacted only while its link runs. While the source is unreachable, compaction still uses the last copied settings.

**Script.** `public/copy-expires-before-source` of the bug reports held in 0 of 3 runs. The others were inconclusive. `public/paused-copy-keeps-old-retention` of the bug reports held in 3 of 3 runs.
