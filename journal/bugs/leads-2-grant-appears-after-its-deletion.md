# leads-2: a grant appears after its successful deletion

**State:** fixed.
**Test:** `StaleAdminRequestTest.refusesADelayedCreationThatALaterDeletionWouldHaveMatched`

**Found by** an independent tester of 0.4.0. A CreateAcls timed out at a broker without controllers, a DeleteAcls succeeded elsewhere without a match, and the ACL then existed.

**Cause.** A deletion submitted only the ACLs that it matched, so the delayed creation had no conflict. The deletion of an absent SCRAM credential had the same defect.

**Fix.** An exact filter, or a credential's deletion, removes its entry even if that is absent. A filter with a wildcard first submits an empty `UpdateAcls`, with which every ACL's creation conflicts.
One key for all deletions was rejected: tools that create and delete ACLs concurrently would make the creations fail. The wildcard case needs feature level 2, and a controller leader of this release.

Deletions of configs and quotas already submitted a command. That of an absent topic, or the cancellation of an absent reassignment, reports an error and still submits none.

**Script.** `leads/delayed-acl-survives-deletion.py` of the bug reports held in 2 of 2 runs.
