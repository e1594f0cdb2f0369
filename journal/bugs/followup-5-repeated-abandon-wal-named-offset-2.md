# followup-5: a repeated `abandon-wal` named an offset that was 2^30 too high after an expiry

**Found by** the independent check of the fix of [losses-2](losses-2-repeated-abandon-wal-printed-offsets-2.md).

**Cause.** Retention had removed the recorded range, so the command computed a new one from the tail's raised start.

**Fix.** For an abandoned WAL, it recognizes that state, and names the tail's start.

**Tests.** `AbandonWalCommandTest.recognizesARangeThatRetentionHasRemoved` and `findings/followup/repeated_abandon_after_expiry.py`.
