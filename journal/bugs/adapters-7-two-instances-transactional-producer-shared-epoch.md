# adapters-7: two instances of a transactional producer shared an epoch

**Found by** the independent test of the clients. Two @platformatic/kafka producers with one new transactional id both committed, and the second one's record was taken for a duplicate.

**Cause.** That client claims the identity (0, 0) in its first InitProducerId. The coordinator stored the claim of an unknown id, and took the same claim for a retry.

**Fix.** A repeated claim of a producer id that the transactional id never had gets a new epoch, which fences the earlier instance. No producer gets id 0, so that claim is never true.
Kafka refuses the second request instead. Here that would fence a producer whose id has expired and whose first response is lost in a move.

**Cost.** After an id's expiry, a delayed InitProducerId that arrives between its retry and the first send fences the producer.

**Test.** `TransactionTransitionsTest.givesNoIdentityTwiceForAnExpectedIdentityThatTheIdNeverHad`, which failed before the fix.
