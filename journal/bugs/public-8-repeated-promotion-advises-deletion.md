# public-8: a repeated promotion advises deleting the promoted topic

**State:** fixed.
**Test:** `PromotionTest.aPromotionThatWaitsForAnotherOneSucceeds`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** A second `link promote` overlaps the first.

**Cause.** It read the link before it waited for the lock.

**Fix.** It reads the link afterwards. A promoted topic is never named as one to delete, also if the source has re-created it.

**Script.** `public/repeated-promotion-advises-deletion` of the bug reports held in 3 of 3 runs.
