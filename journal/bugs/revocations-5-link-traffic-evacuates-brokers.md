# revocations-5: a cluster whose only traffic is a link's copy evacuates its brokers in turn

**State:** fixed.
**Test:** `PartialNetworkFaultTest.keepsANewWalWhoseOnlyTrafficIsTheCopyOfALink`

**Found by** an independent tester. After one graceful restart, two healthy brokers were fenced alternately as `CLIENT_NETWORK`, five times in 72 s. A joining broker was fenced too. Release 0.4.0 has the bug.

**Cause.** `MissingTrafficDetector` expects requests at a new WAL whose partitions had appends before their move. A link appends without any request.

**Fix.** `PartitionEstimates` does not count the appends to an unpromoted topic as clients' traffic. It decides at each report, so that a promotion does not turn the link's earlier appends into missing requests.
They still count as load.

**Cost.** A new broker that no client can connect to is not found by this rule while its only busy partitions are copies.

**Other appends without a client's request** (by reading). Coordinators write to internal topics, which the detector ignores. Transaction markers do count as appends,
but they follow a client's transaction on the same partition, so they cannot sustain the expectation by themselves.
