# epochs-1: an abort was fatal after `transaction.max.timeout.ms` had been lowered

**Found by** the independent check of the fix of [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md), which caused it.

**Cause.** Each abort of librdkafka sends InitProducerId, which checked the running producer's timeout against the new limit.

**Fix.** A request for a new epoch may keep the stored timeout.

**Tests.** `TransactionTransitionsTest.acceptsOnlyTheStoredTimeoutAboveTheLimit` and `findings/epochs/abort_after_lower_max_timeout.py`.
