# linking-7: after the promotion, a group gets a stale position after 2 s

**State:** fixed.
**Test:** `PositionsTest.aConsumerMayMoveAfterThePromotionAndSkipsNoNewRecord`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** The source pauses for 6 s. The group started at 100 instead of 900.

**Cause.** A promoted topic used the last copy after the first failure.

**Fix.** It waits 30 s, as before the promotion. A refused password also counts as a failure now; no test covers that case.

**Script.** `linking/position-after-promotion.py` of the bug reports held in 3 of 3 runs.
