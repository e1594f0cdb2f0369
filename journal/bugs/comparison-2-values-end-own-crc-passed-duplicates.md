# comparison-2: values that end with their own CRC passed for duplicates

**Found by** the independent check of the fix of [invariants-3](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md). An acknowledged record with a reused sequence was lost.

**Cause.** The comparison used CRC-32C, which is equal for all such values of one size.

**Fix.** It uses SHA-256. The CRCs for sequence 0 stay, since those comparisons also require equal timestamps.

**Tests.** `RecordDigestTest` and `findings/comparison/kafkajs-values-with-checksums.py`.
