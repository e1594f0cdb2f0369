# unlisted-2: a promotion misses a source producer that is silent for 4 s

**State:** open.
**Test:** `PromotionTest.aProducerThatIsSilentDuringTheAttemptStrandsNothing`, an expected failure

**Found by:** The review of the project's own files, which already admitted it.

**Effect.** Its later records stay on the source, and raise the alert.

**Why no observation fixes it.** A producer that has stopped and one that writes a moment after the promotion send the same requests until then.
Kafka has no request that lists connections, and a producer may even start later.

| Option | Why not |
|---|---|
| DescribeProducers | It omits producers without idempotence, and lists stopped ones for a day |
| Wait for twice the longest gap between direct writes | It finds only periodic producers, and delays every promotion of a quiet topic |
| Fence the source with a `DENY` ACL or `max.message.bytes` | It would work. But it needs administrative rights there, and a cancelled attempt or a dead manager would leave the source refusing writes |

These were examined, and none was built. The alert now also covers new partitions and topics, and the manual describes the fence by hand.
