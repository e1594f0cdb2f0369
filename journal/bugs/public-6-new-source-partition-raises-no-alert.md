# public-6: records in a new source partition raise no alert

**State:** fixed.
**Test:** `PromotionTest.recordsInALaterPartitionOrTopicRaiseTheAlert`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** After the promotion, the source gets a partition with 50 records. `strandedRecords` stayed 0.

**Cause.** The monitor read only the partitions from before the promotion.

**Fix.** It reads all of the source's, and also those of re-created and later topics.

**Script.** `public/added-partition-raises-no-alert` of the bug reports held in 3 of 3 runs.
