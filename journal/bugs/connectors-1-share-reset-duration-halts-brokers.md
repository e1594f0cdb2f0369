# connectors-1: one share group's config halts every broker

**State:** fixed.
**Test:** `ShareGroupPolicyTest`

**Found by** the independent test of clients and connectors, before any release had share groups.

**How it showed.** A client set `share.auto.offset.reset=by_duration:P999999999999D` on its group and polled. The owner halted, the consumer followed the takeover, and all three brokers had halted within 3 s.

**Cause.** Kafka's validation accepts any duration, and its conversion to a timestamp throws. An exception on the share groups' thread halts the broker.

**Fix.** Such a duration starts at the first record. The other `share.*` configs are integers with bounds or enums.
