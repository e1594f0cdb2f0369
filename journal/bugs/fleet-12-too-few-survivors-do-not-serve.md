# fleet-12: too few survivors do not serve the coordinators first

**State:** fixed.
**Test:** `StateCapacityTest.servesAllCoordinatorsOnAFullSurvivorDuringAnOutageOfTheStore`

**Found by** the independent test of the fleet. One of four brokers survived with memory for a third of the partitions, and 12
partitions of `__consumer_offsets` stayed offline.

**Cause.** A broker recovers only as many partitions as it may own. The partitions of two WALs that fitted nowhere stayed in its
memory, so the third WAL never got a recoverer.

**Fix.** A full broker *unloads* a recovered WAL once all its batches are uploaded and none of its partitions has had an attempt for 2 s.
It remains the holder, keeps the volume open, and reports that in its heartbeats. The controller then does not count that WAL against
one with coordinators. When an attempt begins, the broker recovers the WAL again up to its committed end, one WAL at a time.

A command that releases the WAL would have needed a new feature level, which a cluster lacks until an operator activates it. The
handoff protocol is unchanged: a revoked WAL takes no appends, so each recovery of it yields the same state.

**Cost.** The offline partitions return later by one recovery for each unloaded WAL. During an outage of the object store, a WAL with a
backlog stays loaded, and the next one waits.

**Tests.** `StateCapacityTest.servesAllCoordinatorsOnASurvivorThatCannotHoldAllRecoveredWals`, and `findings/fleet/coordinators-offline-beyond-capacity`.

## During an outage of the object store

`StateCapacityTest.servesAllCoordinatorsOnAFullSurvivorDuringAnOutageOfTheStore` shows this remaining case, and is expected to fail.

**Failed attempt.** While a WAL with coordinators had no recoverer, a full broker also unloaded WALs with a backlog. It reloaded them for
their upload once no such WAL was left. That passed the test, but an unloaded WAL neither serves nor uploads the tails of the
partitions that have already moved. In the simulation, with one survivor:

| Failed brokers | Without the attempt | With it |
|---|---|---|
| Five | Some coordinators are offline during the outage. All served partitions are readable | The coordinators are served within 10 s. After 5 s, about 30 of the served partitions refused reads of their tails |
| Four, and one of their volumes stalls | Some coordinators are offline. All served partitions are readable, and uploaded after the outage | Some coordinators are offline. 32 of 117 served partitions refused reads throughout, and were not uploaded 60 s after the outage |

The attempt was undone: it can leave acknowledged records unreadable and on a single volume, while the bug ends with the outage.
A timeout would bound that, but each reload would start another flush, and a flush keeps its segments for the whole outage.

A fix must drop the offline partitions of a WAL while it serves and uploads the others, which needs a recovery of part of a WAL.
Without that, it needs the memory for one more WAL.

## The fix of the rest

The recoverer now encodes single offline tails instead of dropping the WAL (`OfflineTails`). It keeps serving and uploading the tails that have
moved, also in an outage, and uploads the offline ones in groups. See [the decision](../decisions/takeover-storms.md#offline-tails).
