# reports-9: a commit's stored timestamp was in the future

**State:** fixed.
**Test:** `CorrectedShardTest.storesTheTimeOfACommitWithARequestedRetention`

A commit that requested 30 days of retention stored a `commitTimestamp` 552 hours ahead, which misleads monitors that read `__consumer_offsets`.
The postponed time only served the retention margin. That time is now derived from the stored `expireTimestamp`, which gives the same result for the
commits that 0.3.0 stored.
