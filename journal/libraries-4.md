# libraries-4: a Java producer waited 30 s at a frozen former leader

**Found by** the independent check of the fix of [record-2](record-2.md), which caused it. A quiet topic had left a broker whose host then froze.

**Cause.** Only producers of the topics that the broker led at its failure were made to rebootstrap, but a producer's cached leaders are up to 5 minutes old.

**Fix.** `FormerLeaders` adds the topics of which a partition left that broker in the last 5 minutes.

**Cost.** More producers rebootstrap after a freeze that follows moves, and so depend on their bootstrap address.

**Test.** `UnresponsiveBrokerDetectorTest`.
