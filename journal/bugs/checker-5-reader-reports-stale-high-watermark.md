# checker-5, public-4: a reader reports a stale high watermark

**State:** fixed.
**Test:** `ReaderTest.reportsTheCurrentHighWatermarkToALaggingConsumer`, `reportsNoEarlierHighWatermarkWhileTheOwnerDoesNotAnswer`

**Found by** an independent tester of 0.4.0. Without a fault, a Java consumer got `currentLag()=0` with 5,000 acknowledged records unread.

**Cause.** Below its copy's last stable offset, a reader confirmed only the owner's view version, which appends do not change. A response also listed the earlier offsets
of a partition whose poll took over 250 ms, or whose client was throttled.

**Fix.** Every listed partition follows its own poll. [The design](../decisions/fresh-fetch-offsets.md) has the options.

**Script.** `checker/reader-reports-stale-high-watermark.py` and `public/reader-reports-stale-end` of the bug reports held in 2 of 2 runs.
