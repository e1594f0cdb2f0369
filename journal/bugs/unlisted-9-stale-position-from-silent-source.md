# unlisted-9: a moving group gets a stale position although the source can answer

**State:** fixed.
**Test:** `PositionsTest.aConsumerMayMoveAfterThePromotionAndSkipsNoNewRecord`, `PositionsTest.eachGroupWaitsForItsOwnCoordinator`, `PositionsTest.aDeletionIsRefusedUntilTheSourceIsKnownToLackThePositions`, and `MigrationTest` on Apache Kafka

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** After an outage of 30 s, the last copy applied for up to 10 s after the source's return. One group's outage also counted for the others.

**Cause.** A failure was cached for the whole link.

**Fix.** Every request asks the source first. The last copy still applies after 30 s without an answer, since a second site's consumers must start.

**A deleted group returned.** DeleteGroups and OffsetDelete succeeded, and the next copy restored the source's positions, which may be older than the deleted ones.
Both now get `POLICY_VIOLATION` while the source has one of those positions (`LinkedDeletionGuard`). Remembering each deletion was rejected: a group that still runs on the source
would later move here without positions, and skip records.

**Cost.** A group with positions in linked topics cannot be deleted while the source does not answer, until the link is deleted or promoted by force.
