# followup-3: after a coordinator's move, a group refused a member with its second assignor

**State:** open. Fixed as reported. For static members the fix was undone.
**Expected-to-fail test:** `ClassicProtocolsTest.admitsAMemberWithTheSecondProtocolOfALoadedStaticMember`

**Found by** the independent check of the fix of [positions-1](positions-1-kip-848-consumer-failed-permanently-if.md), and as invariants-5 by an independent test of the core. Kafka 4.4 does the same.
A consumer with only `cooperative-sticky` could not join default Java consumers.

**Cause.** A group's record stores only the selected protocol, so a loaded member seemed to support no other.

**Fix** (`ClassicProtocols`). If only loaded members conflict with a JoinGroup, it gets a retriable error and starts a rebalance, in which they send their protocols.

**Cost.** A member that really has no common protocol causes one rebalance after each move before it is refused.

**Still open** for groups with static members, where the fix was undone ([assignors-1](assignors-1-group-kept-rebalancing-stopped-static-member.md)), and after a conversion ([assignors-4](assignors-4-after-move-conversion-group-refuses-member.md)).
Storing each member's protocol names would cover both. It changes every classic group's record, and was not tried.

**Tests.** `ClassicProtocolsTest` and `findings/followup/assignor_change_after_move.py`.
