# recovery-1: `open-gate` on a copy blocked the live cluster's restore

## Finding

The independent test of recovery started a copied controller with its own volume service and the live bucket, and ran
`open-gate`. The live cluster's restore later never ended.

## Cause

The wrong service's "not found" was taken for a lost mirror, so the copy stored generation 1. The restore chose the newer
backup of generation 0, and tried to store generation 1 without a limit.

## Fix

A leader with a missing volume lists the storage (`VolumeStorageCheck`). If it has no volume of the cluster, `open-gate`
refuses without `--force`. A restore whose newest backup belongs to an earlier generation skips the later numbers.

## Cost

The loss of every volume looks the same as a wrong service, so it now needs `--force`. A copy that is forced still shares the
bucket with the live cluster.

## Test

`ControllerBucketTest`: `aLeaderReportsStorageThatHasNoVolumeOfItsCluster` and
`aRestoreSkipsTheGenerationOfACopyAfterWhichTheClusterContinued`.
