# capacity-3: creating an idle topic stops the transactions of known producers

**Found by** the independent check of the capacity fixes. After the creation of 24,000 partitions on a WAL of 64 MiB, a known producer
could no longer commit. The fix of [fleet-3](fleet-3-capacity-ignores-wal-state-ring.md) caused it.

**Cause.** Other state lowered the producers' limit below their usage, and the reserve for transactions was the last 1/32 of that limit.

**Fix.** Transactions of known producers keep 1/32 of the unreduced limit, while the producer state is within that limit. Topic
creation stops at 15/16 of the WALs' capacity for state, which leaves room for this reserve.

**Cost.** Topics are refused 1/16 earlier. New producers still get a retriable error while the usage exceeds the reduced limit.

**Tests.** `ProducerBudgetTest.keepsTheTransactionReserveWhenTheLimitFallsBelowTheUsage`, and `findings/capacity/topic-creation-stops-transactions`.
