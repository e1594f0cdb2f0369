# detection-2: a client's power loss behind NAT evacuates a healthy broker

**Found by** the independent check of the fix of [J25](J25.md), which caused it. Other clients' writes stalled for 1.8 s, and the broker had its share again after 42 s.

**Cause.** One broker's connections to an address are dead while that address has traffic with the others. A cut between that host and that broker gives the same reports.

**Open.** The reports cannot tell the two apart. The fix of J25 stays, because the cut stalled its clients without a limit, and this costs at most one evacuation an hour.

**Expected failure.** `PartialNetworkFaultTest.keepsABrokerWhoseClientBehindNatHasFailed`.
