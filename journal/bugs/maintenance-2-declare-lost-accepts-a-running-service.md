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
which `model/replicated-wal.pml` does not cover. A set that is fixed at the fence is that model's ordinary case.

**Model and simulation,** added after the fix. `model/wal-rollback.pml` now lets the operator declare any replicas, and has the rule for reading them. With at most one empty disk and no old one,
every confirmed frame is found, and `WITHOUT_RETURNED_REPLICAS` violates that. `ReplicaRecoveryTest.recoversFromAWronglyDeclaredReplica` runs that case on the real code.

**A rightly declared replica that returns from a snapshot** votes too, since nothing distinguishes it from an intact one that has restarted. It does so only if a second replica is empty or declared.
If the third replica's markers contradict it, the WAL stays offline (`keepsTheWalOfflineIfADeclaredReplicaReturnsWithAnOldDisk`). Otherwise this is
[redundancy-4](redundancy-4-old-replica-and-second-fault-lose-frames.md), which a declaration used to prevent. The model shows that such an end is always reported as unverified.

**Script.** `maintenance/declare-lost-accepts-running-service.py` held in 3 of 3 runs.
