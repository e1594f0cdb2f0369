# rejoin-1: healthy KafkaJS consumers skipped records after another broker failed

**Found by** the independent check of the fix of [J28](J28-kafkajs-consumer-restarted-itself-after-kill.md), in one run without a control. Two of three groups skipped 10 records of a partition without a committed offset. The third was inconclusive.

**Probable cause.** That fix made a consumer with a slow handler join again, and KafkaJS then looks up the latest offset again.

**Fix.** That change is undone. `findings/rejoin/forced_rejoin_skips_records.py` showed the bug, and has passed since. [adapters-1](adapters-1-kafkajs-sarama-consumers-skip-first-records.md) has other causes of such a join.
