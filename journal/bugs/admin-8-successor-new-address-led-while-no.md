# admin-8: a successor at a new address led while no broker reached it

**Found by** the independent test of administrative commands. CreateTopics still timed out 90 s after the election, while `quorum status` passed.

**Cause.** A client polled only its configured addresses.

**Fix.** Each controller reports its list with its leader term. If most of its addresses are the known ones, a client replaces an address that fails (`SuccessorAddresses`).
One wrong address therefore leads to no other cluster, and a leader's cluster id is checked as before.

**Cost.** A client that has just started with the former list waits up to 5 s for the followers' answers.

**Test.** `ControllerNodeTest.aClientWithTheFormerListReachesALeaderAtAnotherAddress`.
