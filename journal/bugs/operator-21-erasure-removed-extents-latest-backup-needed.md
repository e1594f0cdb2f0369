# operator-21: erasure removed extents that the latest backup needed

**Found by** the independent test of the operator's tools. Backups failed while key compaction and erasure continued. A restore
without the mirror then listed 600 offsets as recovered, but none of 300 keys could be read.

**Cause.** Only deletions waited for a backup. Erasure rewrote objects by the current index.

**Fix.** The answer to an index query has the state's version and that of the latest backup. An erasure job first finds the dead
blocks of all its objects, waits once until a backup has reached the highest version that it read, and then rewrites them. It
requests a backup only after an eighth of its available time, or 60 s, so that most jobs share the periodic one. The leader also
assigns no erasure while backups fail, which covers brokers of the previous release during an upgrade. The new fields are appended,
so either release ignores or defaults them.

**Rejected.** Comparing a backup's time with the release time. A usage table has only an object's oldest release, and the job
removes later ones too.

**Cost.** An erasure job takes up to a minute longer, and about a second if it is urgent. Urgent jobs cause up to one backup a second.

**Tests.** `ErasureBackupTest` verifies the latest backup's objects with and without failing backups.
`ErasureTest.erasesNoBlockThatWasReleasedAfterTheLatestBackup` covers the later release.
