# invariants-5: after a move, a group refused a member with its second assignor

An independent test of the core found [followup-3](followup-3-after-coordinator-move-group-refused-member.md) too. That file has the cause, the fix and the tests.
