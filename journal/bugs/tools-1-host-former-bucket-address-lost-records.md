# tools-1: a host with the former bucket's address lost records

**Found by** the second independent test of the operator's tools. A controller and a broker kept the former `object.endpoints`. Once that controller led,
990 of 1,000 acknowledged records existed only in the former bucket.

**Cause.** The probe of [bucket-2](bucket-2-uploads-copy-bucket-committed.md) trusted the leader's bucket.

**Fix.** All controllers read the probe, and a majority decides (`ProbeVotes`). A leader probes its own bucket in the same way before its first backup, so it deletes nothing either.

**Cost.** One PUT and DELETE for each endpoint and term, and one GET for each controller and probe. Without a majority, first uploads and backups wait.

**What remains.** The leader answers for controllers of the previous release. See also [ordering-1](ordering-1-short-outage-bucket-approved-former-copy.md).

**Tests.** `ProbeVotesTest` and `BucketOwnershipTest.aLeaderStoresNoBackupInABucketThatMostControllersDoNotRead`.
