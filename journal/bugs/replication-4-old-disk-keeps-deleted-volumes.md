# replication-4: an old disk keeps its deleted volumes

**State:** fixed.
**Test:** `WalRedundancyTest.deletesTheVolumesThatReturnWithAnOldDisk`

**Found by** the independent test of replication, at `d57fd0fe`.

**How it showed.** A service returned with an old copy of its disk, and six deleted volumes filled it for good.

**Cause.** `VolumeAuditor` deleted only unattached volumes, and the old state files list attachments.

**Fix.** Both auditors call `VolumeManager.forceDeleteVolume`. After `quorum restore --accept-data-loss`, this also deletes the volumes that were created after the backup, which the operator had to delete by hand.

**Check.** The test fails without the fix. The report's script `replication/old-disk-leaks-volumes.py` held in 3 of 3 runs: no volume remained.
