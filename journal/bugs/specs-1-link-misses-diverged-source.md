# specs-1: a link misses a diverged source

**State:** fixed.
**Test:** `LinkFailureTest.aLeaderThatLacksTheLastCopiedEpochStopsTheTopicEvenIfItsLogIsLongEnough`, `LinkFailureTest.theEpochOfAnEmptyLogNeedNotSurviveAnElection`, `PromotionTest.equalEndsWaitUntilTheOwnerHasVerifiedTheCurrentLeader`

**Found by:** The review against outside specifications, at `d57fd0fe`.

**Trigger.** After two unclean elections, offsets 10 to 14 differed, and the promotion succeeded.

**Cause.** The link ignored the epoch in OffsetForLeaderEpoch's answer (KIP-279).

**Fix.** An earlier epoch fails the topic, unless the source's log starts at or after the copy's end. A promotion also waits until the owner has verified the leader epoch that reported the end.

**Script.** `specs/link-divergence.py` of the bug reports held in 3 of 3 runs.
