# comparison-4: a true retry failed during an outage of the object store

**State:** fixed.
**Test:** `DuplicateTimestampTest.answersAnUnknownClientsRetryAfterAMoveDuringAnOutage`

The comparison now uses [the partition's own record of its batches](../decisions/sequence-policy.md), and reads nothing.

## Up to 0.3.0

**Found by** the independent check of the fix of [invariants-3](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md), which caused it. Nothing was lost.

**Cause and fix.** Those of [comparison-3](comparison-3-true-retry-3-000-partitions-never.md).

**Still open** after a move, a takeover or an eviction. The broker then cannot tell a retry from new records, and answers `REQUEST_TIMED_OUT`.
Success would restore the loss of invariants-3, which is worse. Only a digest of every batch in the producer's state would avoid both, and that needs a new format.

**Tests.** `DuplicateTimestampTest.answersARetryFromTheCacheDuringAnOutage` and `retries-after-upload.py --outage`. The fix of invariants-3 had limited a test to Java clients, which
the review did not accept. Its original case runs again as `answersAnUnknownClientsRetryAfterAMoveDuringAnOutage`, and is expected to fail.
