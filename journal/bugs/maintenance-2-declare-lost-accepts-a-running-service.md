# maintenance-2: a remote `declare-lost` accepted a running volume service

**State:** fixed.

**Test:** `WalRedundancyTest.declaresOnlyAServiceLostThatIsDownAndLeavesAReadQuorum`, and the remote form in `VolumeServiceReplacementTest`.

**Found by** the tester of the operator's tools.

**Effect.** A mistyped index, and then the right one, left a WAL with one usable replica. All 600 records were unreadable.

**Cause.** The command probed the service itself. Without `volume.service.addresses` it had no probe, and took that for no answer.

**Fix.** The probe is deleted, and the leader decides in both forms (`LossDeclarationCheck`). It lists the services anew, since its periodic listing can be 10 s old,
and refuses one that answers. It also refuses a declaration that leaves a WAL below its read quorum, unless `--force` is given.

**A wrong declaration.** An operator can still name an intact service that is down. A recovery then never asked that replica, even if it had too few others.
It now tries to fence the declared replicas in that case, for a second in each attempt, and one that answers takes part like any replica that has restarted.
`EndVoteTest.readsAWronglyDeclaredReplicaIfTooFewRemain` tests that. On processes, with service 1 declared and restarted and service 2 emptied, 600 of 600 records were unreadable before, and none is now (one run each).

A command to withdraw the declaration would need a new stored command. Asking the declared replicas in each poll would let the set of voters change within a recovery,
which `model/replicated-wal.pml` does not cover. A set that is fixed at the fence is the model's ordinary case, so the model is unchanged.

**Script.** `maintenance/declare-lost-accepts-running-service.py` held in 3 of 3 runs.
