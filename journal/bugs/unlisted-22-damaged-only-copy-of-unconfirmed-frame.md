# unlisted-22: damage to the only copy of an unconfirmed frame counts as corruption

**State:** open. No protocol with one round trip for each commit can fix it.
**Expected-to-fail test:** `EndVoteTest.endsBeforeAnUnconfirmedFrameWhoseOnlyCopyIsDamaged`

**Found by** the model of [replicated WALs](../decisions/wal-replication.md). It has not been seen on a cluster.

**Trigger.** A frame and its marker have reached only replica A when the broker and the other two volume services lose power. Before the recovery, that frame is damaged on A.

**Effect.** Nothing acknowledged is lost, but the WAL is reported as corrupt, and its partitions stay offline.

**Cause.** The recoverer cannot tell this run from one in which replica B had the frame too, the write was acknowledged, and B returned with an old disk.

## Why no format can tell them apart

Suppose that the writer acknowledges when two replicas have answered one request each, and then dies. In the second run, B's old disk has the content from before that request, and C never got it.
So both equal their disks in the first run. A's disk is equal too, because everything on it was sent before B's answer and cannot depend on it. Every format therefore gives the same three disks.

| Option | Problem |
|---|---|
| End the ring there, with the notice of [redundancy-4](redundancy-4-old-replica-and-second-fault-lose-frames.md) | The second run then loses acknowledged records, of which a damaged copy exists. `reportsTheLossOfBothCopies` forbids that |
| Store the confirmation on two replicas before the acknowledgement | It removes the case, at a second sequential round trip for every commit. [J38](J38-wal-fields-change-under-valid-checksum.md) has measurements of such a round trip |
| Refuse | Chosen. It keeps the data, and needs damage to one particular frame within one recovery |
