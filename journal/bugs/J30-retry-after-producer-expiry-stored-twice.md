# J30: a retry after its producer's expiry is stored twice

**State:** client defect.
**Expected-to-fail test:** `DuplicateEvidenceTest.appendsNoRetryAfterTheProducersExpiry`

An eviction now [keeps the sequence](../decisions/sequence-policy.md), which `ProducerBudgetTest.recognizesTheRetriesOfEvictedProducersUntilTheyExpire` checks.
A client that retries for longer than `producer.id.expiration.ms` can still store a batch twice, as on Kafka. So can a retry after `abandon-wal`, which declares the loss of that state.

## Up to 0.3.0

**Found by** the comparison of the documented limits with the promise that retries never create duplicates.

**Cause.** After an expiry, an eviction or `abandon-wal`, the partition does not have the producer's sequence.

**Why it is open.** Take two histories. In one, the batch at sequence N was stored and its response lost; in the other, the producer
became idle after N - 1. Once the entry is removed, the partition's state and the next request are the same in both. Appending
duplicates in the first, acknowledging loses in the second, and refusing ends every idle librdkafka producer. So only keeping the
sequence helps. Clients may retry without a time limit and producer ids are unbounded, so that needs an index of all producers in the
object store, which is a new feature. The log is no substitute, since retention and compaction remove batches.

The partition keeps the data in doubt. With default settings the retry must be at least 15 minutes late, and the default delivery
timeouts of Java and librdkafka are 2 and 5 minutes.

**Test.** `DuplicateEvidenceTest.appendsNoRetryAfterTheProducersExpiry` is expected to fail.
