# undo-6: a deleted topic's erasure started a whole grace period late

**State:** fixed.
**Test:** `DeletionTransitionsTest.theGracePeriodOfARemovedTopicCountsTowardsItsErasure`

**Found by** an independent tester, before any release. Its report calls it undelete-6.
With a deadline of 240 s, a topic's bytes left shared objects after 128 to 131 s, and those of other deletions after 67 to 91 s. No run missed the deadline, but the alert would have come only at it.

**Cause.** A block counts as released earlier by its topic's grace period, and a removed topic had none.

**Fix.** A removed topic counts as having had the period. One that was purged or copied by a link is thus erased sooner than necessary. The script is `undelete-6-late-erasure-of-topic.py`.
