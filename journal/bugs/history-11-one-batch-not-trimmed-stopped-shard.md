# history-11: one batch that could not be trimmed stopped a shard's retention

**Found by** the independent test of the history. DeleteRecords ended inside a zstd batch with a window of 8 MiB. Every index
update of that shard failed, so other topics never expired.

**Cause.** The batch was compressed again with the default window of 2 MiB, and grew by more than the limit of 32 MiB. That
exception failed the whole job.

**Fix.** A rewrite keeps the window of the batch's first zstd frame, which also helps key compaction. If a trim still fails, only
that extent stays, until the next trim. The broker logs the cause, and the leader reports the partition in `status --check`, which
it now also does for an unreadable extent. It finds them in the job's result, so no stored command changes.

Key compaction does not skip a batch that it cannot rewrite, because a superseded value would outlive its tombstone. Its job
fails, is reported, and affects only that partition.

**Cost.** Native memory for that window, up to 128 MiB, during the rewrite.

**Tests.** Both cases of `ExtentTrimTest.expiresOtherTopicsBesideABatchWithALargeZstdWindow` failed before the fix.
`ErasureBackupTest.reportsAnExtentThatCannotBeTrimmed` covers the report.
