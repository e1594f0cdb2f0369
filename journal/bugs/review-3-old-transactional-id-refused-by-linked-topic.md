# review-3: a transactional id from before the upgrade cannot write to a linked topic

**State:** fixed.
**Test:** `UpgradeTest.opensWhatAReleaseStored` with the fixture of 0.3.0, `TransactionTransitionsTest.abortsAndFencesTheOldInstanceWhenItReplacesTheProducerId`

**Found by** a [review](../reports/review-of-links-and-overflow.md), by reading. No record is lost.

**Trigger.** A cluster is upgraded from 0.3.0, and later links and promotes a topic. A producer writes to it with a `transactional.id` that the cluster
had before `finish-upgrade`. Each batch gets `POLICY_VIOLATION` with "Restart the producer", and a restart does not help. Another `transactional.id` works.

**Cause.** `RequestValidator` refuses producer ids below `TopicLink.minProducerId`, also after the promotion. `TransactionTransitions.advanceIdentity`
only raises the epoch of an existing id, so the old producer id stays until the transactional id expires or its epochs are exhausted.

**Fix.** InitProducerId of a new instance replaces a producer id that a linked topic would refuse, after aborting its open transaction. A restart therefore helps, as the error says.
The former instance gets `INVALID_PRODUCER_ID_MAPPING`, and `PRODUCER_FENCED` if it asks for a new epoch. A cluster without linked topics keeps its ids, and so the usual error.
