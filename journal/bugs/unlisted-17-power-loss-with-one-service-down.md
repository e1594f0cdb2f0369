# unlisted-17: after a power loss, one volume service that stays down needs an operator

**State:** open. No safe rule exists while two of three replicas confirm a write.
**Expected-to-fail test:** `MirrorReplicationTest.controllersServeAfterAPowerLossWhileOneServiceStaysDown`

**Found by** the comparison of the documents with the promises.

**Proof.** After the power loss, services A and B answer, and C is silent. Two histories lead there:

1. C is dead. A and B kept their disks, and nothing was confirmed beyond their end.
2. B was slow, and A and C confirmed one more frame. A returned with its disk from just before that frame, and C is still booting.

The second has one old disk and one delay, which may cost time but no record. No format separates them: A's disk is one that it really had, B received nothing more, and the brokers' memory is gone.
The controllers and the bucket take no part in a write. Opening the WAL in the first history therefore loses a confirmed record in the second, after any timeout.
The mirror has the same two histories, as `WITHOUT_WRITER_RESTART_CHECK` in [its model](../decisions/three-volume-mirror.md) shows.

| Design that leaves these assumptions | Problem |
|---|---|
| Confirm a frame only on all three, or after the controllers have stored a replica's drop | Every write waits for the slowest replica, and a failed one stops writes during an election |
| A counter of starts, kept by the controllers | A disk from the last run has the right count |
| A marker of a clean stop | A power loss writes none |
