# relief-2: a broker that is always somewhat slower was never refilled

**State:** fixed.
**Test:** `CongestionReliefTest.refillsABrokerThatIsAlwaysSomewhatSlower`

**Found by** reading, in [the test of the speed changes](../reports/rebalancing-after-the-speed-changes.md), and confirmed in the simulation. No release had it.

**How it showed.** After one reduction, a broker with a constant delay of 100 ms, as in a distant zone, or a wait for a core of 45%, stayed at 25% of its share. Neither would have lowered a full share.

**Cause.** The refill had a veto of its own, `CongestionDetector.isSlow`, with lower thresholds than any symptom.

**Fix.** The veto is deleted. Only a symptom delays a refill, and starvation now counts as one at any weight.
