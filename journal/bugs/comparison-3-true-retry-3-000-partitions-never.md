# comparison-3: a true retry to 3,000 partitions never succeeded

**State:** fixed.
**Test:** `DuplicateTimestampTest.answersAnUnknownClientsRetryAfterAMoveDuringAnOutage`

The comparison now uses [the partition's own record of its batches](../decisions/sequence-policy.md), and reads nothing.

## Up to 0.3.0

**Found by** the independent check of the fix of [invariants-3](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md), which caused it. Nothing was lost.

**Cause.** Each comparison read the object store, 16 at a time and within 5 s for the request.

**Fix.** `AppendTimeLookups` reads the hot cache first.

**Still open** if the batches are not cached, as after a move. See [comparison-4](comparison-4-true-retry-failed-during-outage-object.md), which has the tests. The script is `findings/comparison/retries-after-upload.py`.
