# unlisted-7: a home may store a batch twice

**State:** fixed.
**Test:** `ProduceForwarderTest.keepsTheSequenceOfAStoredBatchWhoseRepetitionIsRefused` and `takesNoLaterRejectionAsProofThatABatchIsAbsent`

**Found by** the [review of the data path](../reports/review-of-new-data-path.md), by reading. It has no script.

**Cause.** After a lost response, `PooledProducer.recordRefusal` took `NOT_ENOUGH_REPLICAS`, or any failed batch of the epoch, as proof that the batch was absent, and the home gave it a new sequence.
An owner also gives that error for a stored batch: behind a refused sequence 0, for an evicted producer, and for a link. A later batch's failure proves nothing either.

**Fix.** Only a refusal behind an *earlier* rejected batch counts as proof. Otherwise the home repeats the batch with the same sequence, and answers `REQUEST_TIMED_OUT` after 8 s.
