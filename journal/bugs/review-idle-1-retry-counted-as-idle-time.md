# review-idle-1: a producer that retried on an idle partition expired up to 64 s early

**State:** fixed.
**Test:** `TailTableTest.countsExpirationFromRetryOnIdleTail`.

**Found by** a [model's review](../reports/review-of-new-data-path.md). No release had it.

**Cause.** In a WAL with more than 256 tails, the time of an idle tail lags until `WalTail.markChanged` or the sweep updates it.
A duplicate batch stored the lagging time as its producer's last activity, and the next update added the lag to its idle time.

**Fix.** `WalTail.checkBatch` updates the time before it checks a batch.
