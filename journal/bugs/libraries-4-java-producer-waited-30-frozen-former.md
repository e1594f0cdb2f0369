# libraries-4: a Java producer waited 30 s at a frozen former leader

**Found by** the independent check of the fix of [record-2](record-2-rebootstrap-required-stops-java-producer-whose.md), which caused it. A quiet topic had left a broker whose host then froze.

**Cause.** Only producers of the topics that the broker led at its failure were made to rebootstrap, but a producer's cached leaders are up to 5 minutes old.

**Fix.** `FormerLeaders` adds the topics of which a partition left that broker in the last 5 minutes.

**Cost.** More producers rebootstrap after a freeze that follows moves, and so depend on their bootstrap address.

**The script** still failed after the fix, and in one of two runs on the release. After the fence, the balancer moved the busy partition, and the
producer sent its Metadata request to the frozen broker, which is J9. The script now disables the balancer and checks the same bound. With `--balancer` it remains an expected failure of J9.
It then took 30.0 s before the fix and 2.0 s after it.

**Test.** `UnresponsiveBrokerDetectorTest`.
