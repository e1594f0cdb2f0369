# admin-4: `open-gate` took over another cluster's bucket

## Finding

The independent test of administration ran `open-gate` on a controller with another cluster's storage settings. That
cluster's restore then returned the wrong cluster and reported no loss.

## Cause

Generations were compared only by number, and a restore took the cluster of the last one.

## Fix

Every generation after the first requires a verified bucket (`admin-5.md`). That also covers a restored controller that
starts with a wrong bucket. For a bucket that is already affected, a restore requires `--cluster-id` if the first and the
last generation differ in their cluster, and skips the numbers of the other cluster.

## Test

`ControllerBucketTest`: the two tests that expect no generation in another cluster's bucket, and
`aRestoreRequiresTheClusterIdAndSkipsTheGenerationOfAnotherCluster`.
