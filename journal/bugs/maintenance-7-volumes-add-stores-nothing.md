# maintenance-7: `volumes add` stored nothing if the leader's settings listed the service

**State:** fixed.

**Test:** `VolumeServiceReplacementTest.replacesARunningAndAFailedServiceUnderLoad`.

**Found by** the tester of the operator's tools.

**Cause.** The command compared the new list with the leader's, which includes the leader's settings. The brokers never learned the address, and WALs stayed under-replicated.

**Fix.** It compares with the stored list.

**Script.** `maintenance/add-stores-nothing.py` held in 1 of 1 runs.
