# detection-5: an idle client kept a congested broker in service

**State:** open. Partly fixed.
**Expected-to-fail test:** `PartialNetworkFaultTest.evacuatesEachBrokerWithRoundTripsOfOneSecondAlthoughAnIdleHostAnswers`

**Found by** the independent check of the fix of [J25](J25-three-kinds-network-fault-not-detected.md), which caused it. The second broker with a congested link within an hour was not evacuated.

**Cause.** A host without a round-trip time counted as served, so the fault was partial and needed the hour's budget.

**Fix.** Such a host makes a fault partial only if another host is cut off. Its answers to probes say nothing about the link's speed.

**Cost.** As in `8f42828f`, no budget applies if every busy host is slow at one broker after another.

**What remains.** A round trip of 1 s or more is reported as a cut, so the budget applies to it while an idle host still answers in time.

**Tests.** `PartialNetworkFaultTest.evacuatesEachCongestedBrokerAlthoughAnIdleHostAnswers`, and `findings/detection/idle_host_keeps_slow_broker.py`.

`PartialNetworkFaultTest.evacuatesEachBrokerWithRoundTripsOfOneSecondAlthoughAnIdleHostAnswers` shows a remaining case, and is expected to fail.
