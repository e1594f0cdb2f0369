# ordering-2: a queued DeleteRecords deleted records that followed its timeout

**Found by** the independent check of the fix of [recheck-1](recheck-1-queued-retry-config-change-undid-later.md). A retry with offset -1 waited behind its first attempt, and then deleted 100 later records.

**Cause.** The high watermark was read when the handler started.

**Fix.** Offset -1 gets `REQUEST_TIMED_OUT` if the request has waited over 1 s before its handler starts.

**Cost.** A client that pipelines such requests must repeat those that wait longer.

**Test.** `StaleAdminRequestTest.refusesADelayedDeleteRecordsUpToTheHighWatermark`.
