# review-1: a lossy restore could reuse producer ids

**State:** fixed.
**Test:** `RestoreTransitionTest.aBackupFromBeforeTheOwnProducerIdRangeReusesNoneOfItsIds`

**Found by** a [review](../reports/review-of-links-and-overflow.md). No release has it.

**Cause.** A lossy restore skips 2^36 producer ids. The first allocation at feature level 2 then set the counter to the start of the cluster's own range,
which discarded the skip. After a restore of a backup from before that allocation, a new producer could get the id of a running one, and a partition
could acknowledge its batch as a duplicate.

**Fix.** The allocation adds the start of the range to the counter.
