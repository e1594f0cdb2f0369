# newcomer-6: two brokers with one id replaced each other, unreported

**State:** fixed.

**Test:** `BrokerMembershipTest`.

**Found by** the tester who followed the manual as a new user.

**Cause.** Every registration replaced the previous one, and the replaced process registered again after 3 s.

**Fix.** The leader refuses a registration while the current one is responsive, and `status` names both addresses. With an equal address it allows two replacements first:
one may be a fast restart, and if it came from a clone, the second returns the id to the machine that has the address.

**Script.** `newcomer/duplicate-broker-id.py` held in 1 of 1 runs.
