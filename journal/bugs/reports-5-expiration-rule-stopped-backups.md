# reports-5: a bucket's expiration rule stopped the backups

**State:** fixed.
**Test:** `ControllerBucketTest.backupsAndRestoresContinueAfterTheMarkersAndGenerationsHaveExpired`

**Cause.** The markers and the generations were written once, so a rule expired them even if its age exceeded every retention.
Only a generation could restore a marker.

**Fix.** Without a generation, the cluster's own backup identifies the bucket. The leader also rewrites the markers and an unchanged backup
every six hours. Restoring alone would not suffice: with several endpoints, some missing markers mean a wrong endpoint list.
