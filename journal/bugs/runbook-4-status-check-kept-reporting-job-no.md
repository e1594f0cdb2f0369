# runbook-4: `status --check` kept reporting a job that was no longer due

**Found by** the independent test of the documented remedies. An erasure failed five times at a corrupt object. DeleteRecords removed that object, and the warning stayed.

**Cause.** Only a successful attempt clears a job's record, and a job without inputs gets no attempt.

**Fix.** The query omits the record of an erasure whose group has no release that was due at its last attempt, of a merge whose writer has no staged object,
and of a key compaction whose topic is no longer compacted. No stored command changes.

**Cost.** An appended component of `ListJobProblems`, in which the leader passes the brokers' erase delay.

**Tests.** `ErasureTest.reportsAFailedErasureOnlyWhileItsObjectHasReleasedBlocks` and `findings/runbook/resolved_job_stays_reported.py`. The other two kinds were found by reading, and have no test.
