# specs-6: one hidden source topic blocks a consumer of other topics

**State:** fixed.
**Test:** `PositionsTest.aTopicThatTheSourceHidesDelaysNoConsumer`

**Found by:** The review against outside specifications, at `d57fd0fe`.

**Trigger.** The link loses Describe on one subscribed topic. No record arrived in 90 s.

**Cause.** Every omitted partition counted as a pending transaction.

**Fix.** Only those of topics that the source describes do.

**Script.** `specs/link-denied-topic.py` of the bug reports held in 3 of 3 runs.
