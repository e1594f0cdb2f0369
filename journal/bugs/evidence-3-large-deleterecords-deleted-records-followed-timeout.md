# evidence-3: a large DeleteRecords deleted records that followed its timeout

**Found by** the independent check of the fix of [ordering-2](ordering-2-queued-deleterecords-deleted-records-followed-timeout.md), with 5,000 partitions on a slow volume.

**Cause.** The request's age was checked once, but the high watermarks are read in batches.

**Fix.** The age is checked where each is read.

**Cost.** The partitions that such a request reaches after 1 s get `REQUEST_TIMED_OUT`.

**Test.** `StaleAdminRequestTest.readsNoHighWatermarkLateInALargeDeleteRecords`.
