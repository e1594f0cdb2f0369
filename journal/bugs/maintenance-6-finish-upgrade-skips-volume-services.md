# maintenance-6: a remote `finish-upgrade` skipped the volume services

**State:** fixed.

**Test:** `VolumeServiceReplacementTest.replacesARunningAndAFailedServiceUnderLoad`.

**Found by** the tester of the operator's tools.

**Cause.** The command took the services from its own settings. So it skipped added ones and required removed ones, in both forms. It asked no reader either.

**Fix.** It takes the services and the readers from the leader. No test covers the readers.

**Script.** `maintenance/finish-upgrade-skips-services.py` held in 1 of 1 runs.
