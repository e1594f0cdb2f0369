# history-18: merges kept failing after many aborted transactions

**Found by** the independent test of the history. The leader refused each result, which had 7.7 MB against its limit of 4 MiB.

**Cause.** The planner limited a merge by its extents, but the result also lists their aborted transactions.

**Fix.** The planner estimates the result from its partitions, extents and aborted transactions, and takes only the inputs that
fit. The next merge takes the rest. One input is always taken, since a flush limits its entries. A stored backlog is merged likewise.

**Cost.** A broker with over 15,000 quiet partitions merges fewer than 12 objects at a time.

**Test.** `ObjectMergeTest.limitsTheResultOfManyAbortedTransactionsToTheSizeOfACommand` saw 4.9 MB before the fix.
