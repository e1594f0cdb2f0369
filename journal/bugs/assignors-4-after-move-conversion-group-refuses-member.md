# assignors-4: after a move and a conversion, a group refuses a member with its second assignor

**State:** open. Fixed as reported. For static members the fix was undone: see [followup-3](followup-3-after-coordinator-move-group-refused-member.md).
**Expected-to-fail test:** `ClassicProtocolsTest.admitsAMemberWithTheSecondProtocolOfALoadedStaticMember`

**Found by** the independent check of the fix of [followup-3](followup-3-after-coordinator-move-group-refused-member.md). The previous release fails too.

**Cause.** The conversion to a KIP-848 group copies the single protocol of a loaded member. The refusal lasts until that member rejoins.

**Not fixed,** and no change was tried. It shares the cause and the expected-to-fail test of the rest of followup-3. Its script is `findings/assignors/conversion_hides_assignors.py`.
