# review-3: a transactional id from before the upgrade cannot write to a linked topic

**State:** open.

**Found by** a [review](../reports/review-of-links-and-overflow.md), by reading only. It has not been reproduced. No record is lost.

**Trigger.** A cluster is upgraded from 0.3.0, and later links and promotes a topic. A producer writes to it with a `transactional.id` that the cluster
had before `finish-upgrade`. Each batch gets `POLICY_VIOLATION` with "Restart the producer", and a restart does not help. Another `transactional.id` works.

**Cause.** `RequestValidator` refuses producer ids below `TopicLink.minProducerId`, also after the promotion. `TransactionTransitions.advanceIdentity`
only raises the epoch of an existing id, so the old producer id stays until the transactional id expires or its epochs are exhausted.

**Proposed fix, not tried.** From feature level 2, let `initializeProducer` replace a shared producer id as it does an exhausted one. Its test must show that the old instance is fenced.
