# public-1: a copy deletes records that its source still has

**State:** fixed.
**Test:** `SynchronizationTest.aCopyHasNoRetentionOfItsOwnAndIsNotCompactedInAPause`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** Kafka keeps whole segments, and a paused link misses a raised `retention.ms`. A promoted topic had 0 of the source's 100 records.

**Cause.** Maintenance applied the copy's own settings.

**Fix.** An unpromoted topic has no retention limits. It is compacted only while its link runs. While the source is unreachable, compaction still uses the last copied settings.

**Script.** `public/paused-copy-keeps-old-retention` of the bug reports held in 3 of 3 runs. `public/copy-expires-before-source` ended three times at Kafka's `NOT_COORDINATOR`, before it created a link. A copy that retries that call held in its one run.
