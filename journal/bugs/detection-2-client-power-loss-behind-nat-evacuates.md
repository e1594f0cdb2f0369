# detection-2: a client's power loss behind NAT evacuates a healthy broker

**State:** open. See [detection-2](detection-2-client-power-loss-behind-nat-evacuates.md) and [detection-4](detection-4-client-host-packet-loss-evacuated-healthy.md).
**Expected-to-fail test:** `PartialNetworkFaultTest.keepsABrokerWhoseClientBehindNatHasFailed`

**Found by** the independent check of the fix of [J25](J25-three-kinds-network-fault-not-detected.md), which caused it. Other clients' writes stalled for 1.8 s, and the broker had its share again after 42 s.

**Cause.** One broker's connections to an address are dead while that address has traffic with the others. A cut between that host and that broker gives the same reports.

**Open.** The reports cannot tell the two apart. The fix of J25 stays, because the cut stalled its clients without a limit, and this costs at most one evacuation an hour.

**Expected failure.** `PartialNetworkFaultTest.keepsABrokerWhoseClientBehindNatHasFailed`.
