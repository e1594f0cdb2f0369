# detection-1: idle client hosts hid a cut from all clients

**Found by** the independent check of the fix of [record-11](record-11-broker-cut-off-between-two-requests.md), which caused it. With 900 idle hosts, a broker that no client reached was not evacuated in 60 s.

**Cause.** Idle hosts that only one broker knew filled its sample, so the controller could compare none of them.

**Fix.** A full sample of such hosts that is unreachable counts as a cut once another broker has had contact with any host. It uses the budget for partial faults.

**Test.** `PartialNetworkFaultTest.evacuatesABrokerThatReachesNoHostOfASampleThatOnlyItKnows`.
