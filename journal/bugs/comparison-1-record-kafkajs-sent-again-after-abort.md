# comparison-1: a record that KafkaJS sent again after an abort was lost

**Found by** the independent check of the fix of [invariants-3](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md). Kafka does the same.

**Cause.** It reused the sequence and equalled the stored batch, so it got the offset of the aborted copy.

**Fix.** That of [invariants-1](invariants-1-committed-transaction-lost-records-passed-retries.md), which the tested commit lacked. It has the same tests, and `findings/comparison/kafkajs-repeats-aborted-transaction.py`.
