# linking-4: a promotion misses a direct producer beside relayed writes

**State:** fixed.
**Test:** `PromotionTest.everyOffsetSinceTheStartOfTheAttemptMustBeRelayed`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** A producer writes to Kafka every 2.5 s, and the partition also has relayed writes. 7 of 12 promotions succeeded.

**Cause.** Such a partition was only observed during the drain's one second.

**Fix.** The owner reports the last range of offsets that it has all relayed. It must cover the source's growth since the attempt's start. After a move or a timeout, the attempt is repeated.

**Script.** `linking/direct-writer-behind-relay.py` of the bug reports held in 3 of 3 runs.
