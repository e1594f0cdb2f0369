# tools-2: with a wrong volume service, a restore discarded intact WALs

**Found by** the second independent test of the operator's tools. The report of `quorum restore` advised `--accept-data-loss`, which lost 1,000 of
1,000 acknowledged records although every volume existed.

**Cause.** NOT_FOUND from any storage counted as the loss of the mirror. The lossy generation then took precedence in later restores.

**Fix.** The service of each missing volume must list a volume of the cluster, as for `abandon-wal`. Otherwise the report and the restore fail and
name the settings, unless `--force` is given.

**Cost.** A restore after the loss of all volumes of a service needs `--force`.

**Test.** `MirrorTest.aRestoreNeedsForceIfTheStorageHasNoVolumeOfTheCluster`.
