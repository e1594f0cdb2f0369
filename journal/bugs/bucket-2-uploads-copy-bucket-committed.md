# bucket-2: uploads to a copy of the bucket were committed

## Finding

The independent test of the bucket and restore fixes moved the bucket during a full stop, and left one broker with the former
`object.endpoints`. After its drain, none of its 1,000 records could be read.

## Cause

The markers of `operator-2.md` are constant, so every copy has them.

## Fix

Before a broker's store first writes to an endpoint, it puts a random key there and asks the leader to read it from its own
bucket (`BucketProbes`). If the leader finds the marker but not the key, every PUT fails with `DENIED`, and the records stay in the
WAL. The broker writes and the leader reads, so a live replica of the cluster's bucket fails too.

The first attempt required an answer to the PUT, and failed `ObjectStoreFaultTest`, which loses every answer. The broker now keeps the
key for its retries, and also continues once it can read it.

## Cost

One PUT, GET and DELETE for each endpoint and writing store of a broker process. Its first upload waits while no leader can read the bucket.

A passed probe is not repeated. It passes if the leader runs `8f42828f`, has no marker, or names the same copy as the broker.

## Test

`WrongBucketTest.aBrokerUploadsNothingToACopyOfTheBucket`, and
`RpcControllerClientTest.sendsNoBucketProbeToALeaderOfAnEarlierRelease` for a rolling upgrade.
