# libraries-5: KafkaJS failed sends when it started on hundreds of topics

**State:** fixed.
**Test:** `findings/libraries/kafkajs-refresh`

A client with a [home](../decisions/home-brokers.md) gets the real racks without a delay. The rest of this page describes 0.3.0.

**Found by** the independent check of the fix of [clients-7](clients-7-kafkajs-loses-records-without-key.md), which caused it. About 260 of 610 calls failed after 30 s.

**Cause.** KafkaJS refreshes once for each new topic, under a lock that every call needs, and each refresh was delayed by 100 ms.

**Fix.** `GrowingTopicLists` recognizes a new list of topics that is slightly longer than a recent one, and that request is not delayed.
It still gets new racks, since a retry can share it.

**Failed attempt.** Looking for an earlier list as a prefix found none, because KafkaJS shuffles the topics.

**Rejected.** Delaying only after a change of leader misses a refresh that reaches a broker before the new view does.

**Cost.** The first refresh at each broker is still delayed, so 120 brokers can add 12 s in all. Each refresh also still reconnects, so the script's slowest call took 6.6 s.
Of three runs, one at a load average of 80 failed with 48 duplicates and a call of 27.6 s.

**Still open.** No call fails now, but the script often does, most recently with 7 duplicates and a call of 19 s. That matches [interop-10](interop-10-kafkajs-stores-records-twice-when-adds.md), whose expected failure it shares.

**Test.** `GrowingTopicListsTest`.
