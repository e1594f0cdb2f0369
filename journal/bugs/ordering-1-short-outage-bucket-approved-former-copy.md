# ordering-1: a short outage of the bucket approved its former copy

**Found by** the independent check of the fix of [tools-1](tools-1-host-former-bucket-address-lost-records.md). 990 of 1,000 records were again lost.

**Cause.** Failed answers did not count, so the outdated leader decided alone while the right bucket was down.

**Fix.** A probe needs a majority of all controllers.

**Test.** `ProbeVotesTest`.
