# replicas-2: one replica with failing reads blocked the restart of a cluster

**State:** fixed.
**Test:** `ReplicaRecoveryTest.losesNothingWhenAllNodesLosePower`, `MirrorReplicationTest.controllersServeWithoutAnOperatorAfterAPowerLoss`, with their unreadable disks

**Found by** the [independent test of the replicated WAL](../reports/replicated-wal.md), on `03122c85` and `f332fc11`.

**Trigger.** All nodes are killed, and one volume service returns with truncated `.data` files, so reads beyond their end fail.

**Effect.** No controller serves, although two mirror volumes are intact. Each leader retries the failing read, and `quorum status` names no action.
After `quorum open-gate --confirm`, the recoverers find each ring's end and then fail on the same replica, so all partitions stay offline.
`docs/guides/volumes.md` promises that a damaged disk needs no operator.

**Script.** `findings/replicas/run LAUNCHER PORT DIRECTORY crash:truncated:1`. The controls are `crash:destroyed:2`, which changes a byte
in every written block, and `kill:truncated:volume-service-0,broker-2`, in which the other nodes keep running.

**Fix.** Since [replicas-1](replicas-1-damaged-volume-file-stopped-service.md), a service omits a truncated volume at its start, and the script passes.
For other read errors, such as those of bad sectors, the service tries three times and then answers `UNREADABLE`. A recoverer counts that as an answer without a vote.
The mirror treats a volume as missing while one operation has failed in that way for over 6 s. Both keep asking, so a disk that recovers is used again.

| Rejected option | Reason |
|---|---|
| The service quarantines the volume | One bad sector would discard its other frames, and a short outage of shared storage all replicas |
| The service returns zeros | A fence would read as absent |
| Any lasting failure counts as an answer | A cut network is no evidence that a replica has lost its frames |
