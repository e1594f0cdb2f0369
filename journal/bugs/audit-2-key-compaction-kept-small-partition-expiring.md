# audit-2: key compaction kept a small partition from expiring

**Found by** the independent test `audit`. With `compact,delete` and a retention of 20 s, offset 0 was served after 81 s.

**Cause.** A pass ended an extent only by size, so each pass gave the oldest records the newest timestamp. Records without
a timestamp got the time of each pass.

**Fix.** A pass also ends an extent at the intervals of [history-7](history-7-merges-kept-quiet-partition-records-beyond.md). A batch without a timestamp keeps that of its extent.

**Cost.** Such a partition has about 16 more extents, and at most 48.

**Test.** Both cases of `KeyCompactionTest.expiresAPartitionThatIsCompactedRepeatedly` failed before the fix.
