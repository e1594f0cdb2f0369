# maintenance-4: a restore with fewer volume services never ended

**State:** fixed.

**Test:** `VolumeServiceMembershipTest.refusesARestoreWithFewerServicesThanTheFirstSitesSettingsHad`.

**Found by** the tester of the operator's tools.

**Cause.** The restore compared its settings only with the stored list, which is empty until `tidelog volumes` changes it. An unknown index is a retriable error.

**Fix.** It also compares them with the indexes in the ids of the state's volumes, and fails at once. Counting an unlisted service as lost was rejected,
because a shortened setting would then discard intact WALs.

**Script.** `maintenance/second-site-restore-hangs.py` held in 1 of 1 runs.
