# storage-4: a merge committed an object whose PUT had failed

**Found by** the independent test of storage. A proxy answered the PUT of a merge's output with 404 `NoSuchKey`. The merge was
committed, its inputs were deleted, and 12 of 12 acknowledged records were gone.

**Cause.** Three layers each took the error for a fact about an object. The S3 client mapped `NoSuchKey` to "not found" for
any request. `ObjectWriter` took that for a failed precondition, and did not retry. The merge's handler for unreadable inputs
also covered the write.

**Fix.**

- The client reports "not found", "already exists" and "invalid range" only for a request that tests that state.
- The PUT of a new object is retried after every error. Its final failure is an `IOException`, which no handler of damage matches.
- The merge's handler covers only its reads. A failed write fails the job.

**Audit of the paths that delete.**

| Path | What it relies on |
|---|---|
| Flush, which frees the WAL | A successful PUT of each object, before the commit |
| Merge, index update, trim and key compaction, which release blocks | The same. An unreadable input stays referenced, or fails the job |
| Deletion job | The controller's list of unlinked objects, and a backup in which they are unlinked |
| Orphan scan | A usage table with a valid checksum. Any read error fails it, and a key that a listing omits is kept |
| Erasure | The footer, the index and each live block, all with valid checksums; `If-Match`; a backup ([operator-21](operator-21-erasure-removed-extents-latest-backup-needed.md)) |
| `history repair` | See [storage-7](storage-7-repair-removed-intact-index-pages.md) |
| Deletion of earlier backups | A successful PUT of the new one |

**Cost.** None without errors.

**Tests.** `RequestErrorTest.commitsNoMergeWhoseOutputWasNotStored` lost the inputs for two kinds of error before the fix.
`S3ErrorCodeTest` answers seven kinds of request with each of 112 errors from the S3 API's model and RGW's source; three failed
before. `RequestErrorTest.keepsEveryRecordThroughAllJobs` injects each resulting kind into each request while all jobs run.

**A replaced test.** `ObjectStoreFaultTest.deletesTheUncommittedObjectsOfAKilledBroker` lost every response, and killed the owner
after four PUTs of any node. Since brokers verify the bucket before a PUT, that fault can stop the owner before its first one. In a
failed run, the logs showed only another broker's PUTs, so there was no orphan. The test now uses late PUTs, and kills the owner
once the bucket has its uncommitted object. Its assertions and limits are the same.
