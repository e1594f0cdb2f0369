# engine-5: a broker that points at a copy of the bucket deleted from the copy

**State:** fixed.
**Test:** `BucketOwnershipTest.aBrokerDeletesNothingFromACopyOfTheBucket`

**Found by** an independent tester. The broker with the lowest id restarted with `object.endpoints` at a copy, and had uploaded nothing. A deleted topic's object left the copy and stayed in the bucket.

**Cause.** A copy has the bucket's markers. Only PUTs waited for the probe that tells the two apart.

**Fix.** Deletions of objects and of their earlier versions wait for it too. A broker's first deletion at an endpoint therefore needs one successful PUT. The script is `broker-deletes-from-bucket-copy.py`.

`tidelog history repair` checked only the markers, and so wrote rebuilt pages to a copy, or found an intact copy and reported no problem. It now probes every endpoint first (`WrongBucketTest`).
The commands that only read keep working without the permission to write.
