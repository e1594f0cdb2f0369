# hop-1: a batch overtakes an earlier one that a closed tunnel holds

**State:** fixed. No release had it.
**Test:** `LateWriteTest.failsNoBatchBeforeAnEarlierOneThatIsHeld`

**Found by** `HomeBrokerTest.hidesAKillAndAFreezeOfOtherBrokers`, in about one run of three on starved cores, after the [hold of lost writes](../decisions/late-forwarded-writes.md) was added. kafka-python had 10 to 15 reordered records.

**Cause.** While the closed tunnel held a batch, the next one went to a new tunnel and failed first. The home repeated them in the order of their failures. The later batch started a new producer epoch, which fenced the earlier one.

**Fix.** A tunnel is not replaced while it holds calls. Later requests wait behind those, and then fail as unsent.
