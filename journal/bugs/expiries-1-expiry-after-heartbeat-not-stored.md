# expiries-1: an expiry after a Heartbeat was not stored

**Found by** the independent check of the fix of [successors-1](successors-1-move-fenced-static-member-restarted-after.md), which missed this case. The effect is the same.

**Cause.** A timer gets its group id from the operation that schedules it, and `CorrectedShard` did not wrap a classic Heartbeat.

**Fix.** It wraps that too. By reading, a timer that an append's callback schedules still lacks the id, until the member's next request.

**Tests.** `DepartedMembersTest.doesNotFenceTheSuccessorOfAnExpiredMember` and `findings/expiries/heartbeat_hides_expiry.py`.
