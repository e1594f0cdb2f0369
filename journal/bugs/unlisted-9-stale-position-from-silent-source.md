# unlisted-9: a moving group gets a stale position although the source can answer

**State:** fixed.
**Test:** `PositionsTest.aConsumerMayMoveAfterThePromotionAndSkipsNoNewRecord`, `PositionsTest.eachGroupWaitsForItsOwnCoordinator`

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** After an outage of 30 s, the last copy applied for up to 10 s after the source's return. One group's outage also counted for the others.

**Cause.** A failure was cached for the whole link.

**Fix.** Every request asks the source first. The last copy still applies after 30 s without an answer, since a second site's consumers must start. A group that is deleted here still returns for as long as the source has it and the link exists.
