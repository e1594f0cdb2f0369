# fleet-12: too few survivors do not serve the coordinators first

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

`StateCapacityTest.servesAllCoordinatorsOnAFullSurvivorDuringAnOutageOfTheStore` shows a remaining case, and is expected to fail.
