# leads-3: two members consume the same partitions

**State:** fixed.
**Test:** `GroupCoordinatorTest.refusesHeartbeatsWhileItIsCutOffAndItsVolumeHangs`

**Found by** an independent tester of 0.4.0. A coordinator was cut off, and its volume requests hung. After 46 s, its members and those of the next coordinator got the same records.

**Cause.** A successful heartbeat needs no confirmation, and nothing failed the WAL, so members that never commit stayed with the former coordinator.

**Fix.** A broker that has neither a recent view nor a fence read answers all group requests with `NOT_COORDINATOR`. That takes 5 s and up to two heartbeats, or 18 s while it reaches a controller that does not lead.
A group with a shorter session timeout can overlap until then. Confirming each heartbeat was rejected, because a stall of all volumes would then expire every member.

**Script.** `leads/cut-coordinator-keeps-member.py` of the bug reports held in one run.
