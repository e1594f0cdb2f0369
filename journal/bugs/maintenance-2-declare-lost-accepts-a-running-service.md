# maintenance-2: a remote `declare-lost` accepted a running volume service

**State:** fixed.

**Test:** `WalRedundancyTest.declaresOnlyAServiceLostThatIsDownAndLeavesAReadQuorum`, and the remote form in `VolumeServiceReplacementTest`.

**Found by** the tester of the operator's tools.

**Effect.** A mistyped index, and then the right one, left a WAL with one usable replica. All 600 records were unreadable.

**Cause.** The command probed the service itself. Without `volume.service.addresses` it had no probe, and took that for no answer.

**Fix.** The probe is deleted, and the leader decides in both forms (`LossDeclarationCheck`). It lists the services anew, since its periodic listing can be 10 s old,
and refuses one that answers. It also refuses a declaration that leaves a WAL below its read quorum, unless `--force` is given.

**Remainder.** If two services are down and the operator declares the intact one, that still cannot be withdrawn. The second declaration is then refused.

**Script.** `maintenance/declare-lost-accepts-running-service.py` held in 3 of 3 runs.
