# listing-1: one lost LIST response fails `history verify`

**State:** fixed.
**Test:** `ObjectListingsTest`

**Found by** `FaultRunnerTest`, which reported `CORRUPT_HISTORY` once, after all its faults had ended: `LIST ... failed: The target server failed to respond`.

**Cause.** The object service loses 100 responses in a million, as a healthy S3 does. Nodes repeat their requests, but the `history` commands listed each page once, and `verify` lists at least one for each shard.
On a large bucket, the command would often fail.

**Fix.** `ObjectListings` tries each page three times. The fault test is unchanged.
