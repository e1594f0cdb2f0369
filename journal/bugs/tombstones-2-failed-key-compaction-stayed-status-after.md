# tombstones-2: a failed key compaction stayed in `status` after DeleteRecords

**Found by** the independent check of the fix of [runbook-4](runbook-4-status-check-kept-reporting-job-no.md). The corrupt extent was deleted, but `status --check` still failed.

**Cause.** No further pass was due, so none cleared the job's record.

**Fix.** The record is not reported while the partition has nothing that the failed pass could have removed.

**Tests.** `KeyCompactionTest.reportsNoFailedPassOnceItsRecordsAreDeleted`, which failed before the fix, and `findings/tombstones/compaction_failure_stays_reported.py`.
