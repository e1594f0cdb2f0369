# history-8: merges kept a quiet partition from key compaction

**Found by** the independent test of the history. With `max.compaction.lag.ms=30000`, a deleted key's value was served after 181 s.

**Cause.** Each merge raised the first extent's timestamp, so it never left `min.compaction.lag.ms`.

**Fix.** The intervals of [history-7](history-7-merges-kept-quiet-partition-records-beyond.md) also apply with a sixteenth of the minimum lag. Extents that have left the
lag merge freely, so that a short lag does not prevent all merges.

**Cost.** Up to 17 more extents in a quiet partition with a minimum lag.

**Tests.** `ObjectMergeTest.compactsAQuietPartitionThatIsMergedRepeatedly` failed before the fix.
`mergesTheExtentsThatExceedTheMinimumCompactionLag` covers the short lag.
