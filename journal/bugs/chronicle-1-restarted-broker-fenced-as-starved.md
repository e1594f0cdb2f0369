# chronicle-1: a restarted broker was fenced as starved

**State:** fixed, with [rebalancing-1](rebalancing-1-takeover-of-a-working-broker.md).
**Test:** `CongestionReliefTest.keepsTheWalOfAStarvedBrokerWithASevereDelay` and `SlowHostTest.keepsTheWeightsOfLightlyLoadedBrokersWhileEachRestartsWithColdCode`

**Found by** an independent tester, before that fix. No release had it. With all brokers on saturated cores, one was evacuated 10 to 25 s after its restart, in 2 of 2 runs. No acknowledged record was lost.

**Cause.** A cold JVM's log thread is always runnable, so it met the rule for a takeover where its warm peers did not.

**Fix.** That rule is deleted. Under more than a light load, such a broker can still lose share by handoffs.
