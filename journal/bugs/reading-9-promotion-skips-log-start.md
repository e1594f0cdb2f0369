# reading-9: a promotion skips the last DeleteRecords

**State:** fixed.
**Test:** `PromotionTest.recordsThatTheSourceDeletesDuringTheAttemptAreDeleted`

**Found by:** The design review of `d57fd0fe`, by reading. A tester then reproduced it.

**Trigger.** 160 of 300 deleted records stayed readable.

**Cause.** Only a periodic step copied log starts, and it does not run during a promotion.

**Fix.** The drain reads them within its quiet second, and deletes before it promotes.

**Script.** `linking/promotion-log-start.py` of the bug reports held in 3 of 3 runs.
