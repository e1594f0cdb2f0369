# leads-8: a client's flag removes a tombstone early

**State:** fixed.
**Test:** `BatchValidatorFuzzTest.clearsTheDeleteHorizonOfAClient`

**Found by** an independent tester of 0.4.0. A raw batch with the delete-horizon attribute lost its tombstone after 40 s, despite a day's `delete.retention.ms`.

**Cause.** Produce stored the flag, and key compaction took the batch's base timestamp for the horizon.

**Fix.** Produce clears the flag, which changes no record's timestamp. Refusing it would break tools that copy compacted batches unchanged.

**Script.** `leads/client-sets-delete-horizon.py` of the bug reports held in one run.
