# positions-1: a KIP-848 consumer failed permanently if it joined while a classic group changed its assignor

**Found by** the independent check of the fixes of [acceptance-1](acceptance-1-librdkafka-consumer-ignores-committed-offset.md), [acceptance-4](acceptance-4-kip-848-consumer-failed-permanently-if.md) and [acceptance-5](acceptance-5-librdkafka-admin-client-crashes-when-lists.md). Kafka 4.4 does the same.

**Cause.** Kafka's conversion of the group also throws while a member lacks the protocol of the last generation.

**Failed attempt.** Deferring the consumer only until the joins had completed made it convert the group just before the members' SyncGroup.
Kafka then refused that of a member whose first protocol was not the selected one, which ended it in 3 of 3 groups.

**Fix.** `CorrectedShard` defers the consumer during the joins, and until every such member has synchronized.

**Tests.** `CorrectedShardTest.defersAConversionThatWouldFailAClient` and `findings/positions/join_during_assignor_change.py`.
