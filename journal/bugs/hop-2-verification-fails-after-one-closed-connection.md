# hop-2: one closed connection fails `history verify`

**State:** fixed.
**Test:** `BucketListingTest`

**Found by** `FaultRunnerTest` on a loaded machine, which reported it as `CORRUPT_HISTORY`. No fault was active. Why the object service closed the connection was not traced.

**Cause.** The command lists many prefixes in parallel, and repeated no listing, although it repeats its reads.

**Fix.** A prefix whose listing has an unknown outcome is listed up to three times.
