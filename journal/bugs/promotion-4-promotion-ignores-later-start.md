# promotion-4: a promotion succeeds although the copy starts after the source

**State:** fixed.
**Test:** `PromotionTest.aCopyThatStartsAfterItsSourceRaisesTheAlertAndIsRefused`

**Found by:** A new tester of the fixes to links.

**Trigger.** Release 0.4.0 had applied its own retention to the copy. After the upgrade, the promoted topic had none of the source's 100 records.

**Cause.** The promotion only raised the copy's start.

**Fix.** The owners report their starts. One above both the source's and that of `--start-at-end` raises the alert, and the promotion refuses.

**Script.** The tester's script held in its one rerun.
