# J55: erasure and key compaction were later than their settings

**State:** open. Partly fixed.
**Expected-to-fail test:** `ErasureTest.meetsTheDeadlineWithABacklogBeyondTheRateOfTheStore`, `KeyCompactionTest.removesASupersededRecordWithinALagOfOneFlushInterval`

**Found by** the measurements in `docs/reference/history-figures.md`.

## Key compaction

A superseded record stayed for 46 s under `max.compaction.lag.ms=30000`.

**Cause.** A partition became due only at the lag, and then waited for a poll, so every lag was exceeded by up to 15 s.

**Fix.** It is due two polls earlier. `min.compaction.lag.ms` still applies first.

**Cost.** With a lag of a minute or less, a pass can follow every upload.

**What stays open.** Only uploaded records are compacted. The documented intervals of 30 s for uploads and 15 s for polls add up to 45 s,
so a shorter lag would need compaction inside the WAL, or uploads for single topics.

**Tests.** `KeyCompactionTest.removesASupersededRecordWithinTheMaximumLag` failed before the fix.
`removesASupersededRecordWithinALagOfOneFlushInterval` is expected to fail.

## Erasure

One broker rewrote 135 MB/s, and missed a deadline of 48 s.

**Why it stays open.** S3 cannot delete part of an object, so erasure reads and writes the bytes that remain. Deletions take effect at once
and have no limit on their size, so some backlog exceeds any rate for any deadline. [erasure.md](../decisions/erasure.md) has the designs without rewrites, and
why they fail other promises. A faster rewrite would only move the limit, and was not tried.

**Test.** `ErasureTest.meetsTheDeadlineWithABacklogBeyondTheRateOfTheStore` is expected to fail.
