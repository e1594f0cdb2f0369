# webconsole-1: an unknown lag is reported as 0

**State:** fixed.
**Test:** `LinkFailureTest.aNewOwnerKnowsTheEndOfASourceThatHasFailed`, `PromotionTest.aNewManagerReportsAnUnknownLagAsUnknown`, `UnknownLagTest`

**Found by:** A tester of the console, at `d57fd0fe`.

**Trigger.** Without the source, a restart of one broker turned a lag of 19,500 into 0, also in the report of `--force`.

**Cause.** The source's end was only in memory, and an unknown end counted as no lag.

**Fix.** The partition's state stores that end. A 0 that is not current becomes `null`, NaN or "unknown".

**Script.** `linking/lag-after-restart.py` of the bug reports held in 3 of 3 runs.
