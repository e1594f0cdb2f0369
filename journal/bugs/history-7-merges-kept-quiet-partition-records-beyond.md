# history-7: merges kept a quiet partition's records beyond retention.ms

**Found by** the independent test of the history. With `retention.ms=64000`, nothing had expired after 200 s.

**Cause.** A merge limited the difference of its parts' highest timestamps. Its output had the newest one, so each further merge
could add that span again.

**Fix.** Time is divided into fixed intervals of a sixteenth of the retention, and no extent is appended to one of an earlier
interval. The format is unchanged. An extent that has already grown stops growing, and expires with its newest record.

**Cost.** A quiet partition has up to 17 extents instead of one.

**Test.** `ObjectMergeTest.expiresAQuietPartitionThatIsMergedRepeatedly` failed before the fix.
