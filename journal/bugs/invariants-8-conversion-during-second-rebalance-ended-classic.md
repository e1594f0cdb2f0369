# invariants-8: a conversion during a second rebalance ended a classic member

An independent test of the core found [followup-4](followup-4-group-conversion-failed-classic-member-syncgroup.md) too. That file has the cause, the fix and the tests.
