# replicas-2: one replica with failing reads blocked the restart of a cluster

**State:** open.

**Found by** the [independent test of the replicated WAL](../reports/replicated-wal.md), on `03122c85` and `f332fc11`.

**Trigger.** All nodes are killed, and one volume service returns with truncated `.data` files, so reads beyond their end fail.

**Effect.** No controller serves, although two mirror volumes are intact. Each leader retries the failing read, and `quorum status` names no action.
After `quorum open-gate --confirm`, the recoverers find each ring's end and then fail on the same replica, so all partitions stay offline.
`docs/volumes.md` promises that a damaged disk needs no operator.

**Script.** `findings/replicas/run LAUNCHER PORT DIRECTORY crash:truncated:1`. The controls are `crash:destroyed:2`, which changes a byte
in every written block, and `kill:truncated:volume-service-0,broker-2`, in which the other nodes keep running.

**Partly fixed.** Since [replicas-1](replicas-1-damaged-volume-file-stopped-service.md), a service omits a truncated volume at its start, and the script passes.
The mirror and the recovery are unchanged, so other lasting read errors, such as those of bad sectors, should still block both. That was not run.
