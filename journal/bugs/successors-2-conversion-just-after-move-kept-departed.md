# successors-2: a conversion just after a move kept a departed member

**Found by** the independent check of the fixes of [invariants-6](invariants-6-move-during-rebalance-fenced-restarted-static.md) and [drivers-4](drivers-4-librdkafka-2-1-consumer-stops-reading.md). The first caused it for static members.

**Cause.** A loaded departed member stays for 1 s, and a conversion to KIP-848 in that time gave it a new session.

**Fix.** The converting consumer gets a retriable error until that member has expired.

**Tests.** `DepartedMembersTest.convertsAGroupOnlyAfterItsDepartedMemberHasExpired` and `findings/successors/conversion_restores_departed_member.py`.
