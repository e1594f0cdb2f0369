# acceptance-4: a KIP-848 consumer failed permanently if it joined during a classic group's first rebalance

**Found by** the independent record of the core. Kafka 4.4 does the same.

**Cause.** Kafka's conversion of the group throws `NoSuchElementException` while the group has no protocol, and the client gets a fatal error.

**Fix.** `CorrectedShard` answers `COORDINATOR_LOAD_IN_PROGRESS` until that rebalance ends. `findings/record/check_record.py` no longer excuses the error.

**Tests.** `CorrectedShardTest.refusesAConsumerRetriablyDuringTheFirstRebalanceOfAClassicGroup`, which failed before the fix, and `findings/acceptance/join_during_first_rebalance.py`.
