# audit-3: a deleted record with a future timestamp blocked key compaction

**Found by** the independent test `audit`. With `max.compaction.lag.ms=10000`, a value was served 60 s after its tombstone.

**Cause.** A pass stores the timestamp of the first uncompacted extent. It stayed after that extent's deletion, and kept
the partition within `min.compaction.lag.ms`.

**Fix.** If the root's first extent is uncompacted, its timestamp counts instead. That also corrects stored states, and no command's effect depends on it.
The extent in which a deletion ended gets the timestamp of its remaining records when it is trimmed, which takes up to 90 minutes.

**Cost.** None.

**Test.** Both cases of `KeyCompactionTest.compactsAfterTheDeletionOfARecordWithinTheMinimumLag` failed before the fix.
