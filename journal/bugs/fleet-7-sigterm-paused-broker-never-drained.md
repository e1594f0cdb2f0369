# fleet-7 (operator-3): SIGTERM to a paused broker never drained it

**Found by** the independent tests of the fleet and of the operator's tools. The broker registered again, kept 10 partitions for 120 s, and halted.

**Cause.** The drain of a fenced registration succeeds without effect. `BrokerRetirement` then saw ACTIVE twice, and did not repeat it.

**Fix.** It compares the epoch too, and repeats the drain in each new registration.

**Test.** `BrokerRetirementTest.repeatsTheDrainOfAStoppingProcessInItsNextRegistration`.
