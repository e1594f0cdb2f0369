# redundancy-3: a replica that missed the opening and one loss were reported as corruption

**State:** fixed.
**Test:** `UnopenedReplicaTest`, `ReplicaTransitionsTest.recordsAMinorityOfUnopenedReplicasOnlyAtTheOpening`, `SimulationTest`

A replica whose service is down while the WAL opens has no marker, so it looked like an emptied one and could not vote. After the loss of a second replica, the
partitions stayed offline although the third had every frame. The simulation had excluded this case, and the fault test reached it. It was never released.

| Option | Result |
|---|---|
| Let dropped replicas vote | Unsafe: one may have confirmed frames before its drop, and lost them since |
| A flag in the other replicas' markers | Needs another marker write before the opening |
| Remove the replica from the WAL | The first volume's id also names the WAL's checksums, and the replacer's backoff counts drops |
| **`OpenDegradedWal` records it in the controllers' state** | Chosen. No partition is assigned before that command, so it precedes every acknowledgement |

An unopened replica has no write to lose, so its vote for the end is always trusted. In `replicated-wal.pml`, that is a healthy replica none of whose writes
lands; the model is unchanged. The simulation's exclusion is deleted, and about 100 of its 1,500 seeds open a WAL this way.

If only the unopened replica exists, recovery reports missing volumes. The first version reported corruption there, in a superseded recoverer whose WAL was being deleted.
Such a recoverer can still log corruption while one written replica remains.
