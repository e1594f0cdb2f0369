# specs-2: without a leader, the autoscaler's metric asked for 0 brokers

**State:** fixed.

**Test:** `BrokerMembershipTest.exportsTheDesiredCountOnlyWhileItLeads`.

**Found by** the review of outside specifications.

**Cause.** A controller that did not lead exported every gauge of the cluster as 0, which Kubernetes takes for a demand.

**Fix.** Those gauges have no samples then. The chart's own autoscaler, `scale-kubernetes`, asks the leader, and holds the size without one.
It also has no tolerance, which removes specs-9.

**Script.** `specs/autoscaler-metric-without-leader.py` held in 1 of 1 runs.
