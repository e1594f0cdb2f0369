# J29: `status --check` passed while a range was unreadable

**Found by** reading the code. Consumers stop at a range that no extent covers, and also at a missing or corrupt block.

**Cause.** The broker only logged and counted such reads. A counter cannot tell whether the damage lasts, so no problem used it.

**Fix.** The broker keeps the first failed read of each partition, and repeats one of them every 5 s. An entry ends when its read succeeds, its records
are deleted, or its partition leaves the broker. `status` reports `HISTORY_UNREADABLE` while `tidelog_history_unreadable_partitions` is above 0.

**Limit.** Damage is reported once a consumer has reached it on the partition's current broker. Only `history verify` finds it earlier.

**Tests.** `UnreadablePartitionsTest`, and `HistoryLifecycleTest.stopsAConsumerAtACorruptExtentUntilTheObjectIsRestored`.
