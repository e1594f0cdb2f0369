# Confirming by reading a fence block

## The problem

A commit was confirmed by a second write, which proved something only while the recoverer's reservation held. No cloud
documents that a reservation survives a detach, and a device cannot tell two processes of one host apart. Our volume service
hid both: it kept reservations, and gave each process a handle that the next open invalidated.

## Options

| Option | Result |
|---|---|
| Detach the old writer first (the previous design) | Cannot order a detach that the cloud makes, and a hung detach blocked all others |
| Confirm with Reservation Report | Not built. It does not exist on Ceph, and is not a data-path command anywhere |
| A fence block that the writer reads after each write | Chosen. It needs only reads and writes |

The read alone is not enough, because the old writer writes until it sees the fence. `model/fence.pml` has 8,295,879 states
without a violation, and each of its 13 removals gives one.

## Where the block goes

| Location | Result |
|---|---|
| A fourth block before the rings | Moves both rings, so recovery would need each WAL's version before its first read |
| The unused space after the data ring | Absent for one capacity in 2,048 |
| Block 2, the former probe | Chosen. The markers take over the probe's value, and a version 1 WAL needs no migration |

The record repeats in each sector. With one checksum over the block, a single byte damaged in transit would read as "no fence".

## What it costs

The second write also recorded, before the acknowledgement, that the frame was durable. The first version with a fence block
recorded that up to 20 ms afterwards, so damage to a frame of a writer's last 20 ms equaled a torn write, and recovery dropped
acknowledged records (2 of 2,000 fuzz cases). I first thought that the fuzzer did not reach this window, because its 250 seeds
passed; after an unrelated change of timing, seed 164 did. A damaged read of an intact frame would lose records in the same way,
so recovery reads a hole twice.

| Way to close the window | Operations, sequential steps | Result |
|---|---|---|
| A parity block in each frame | 2, 2 | Not built. It repairs one block, but damage to two still equals a torn write |
| Each frame written twice | 3, 2 | Not built. It doubles the bytes, which halves a volume's throughput |
| A marker, concurrent with the fence read | 3, 2 | Fails in the model (`WITHOUT_READ_AFTER_MARKER`). The read finds no fence, a recoverer finds the damaged frame and no marker, and then the marker lands and the writer acknowledges |
| The next data frame as the marker | 2, 3 | Not built. Frames are 2 ms or more apart, and a marker takes 0.5 ms |
| A marker, then the fence read | 3, 3 | Chosen. It removes the marker's timer. One marker is in flight, so commits share markers and reads when the volume is slow |

A marker now has a durable position, which a fenced writer can raise. Recovery therefore reads it before the scan
(`WITHOUT_MARKER_BEFORE_SCAN`), and does not compare it with a committed end. In the first attempt, a commit without data reset
that position to 0, because its end was set after its completion. A unit test found that.

The marker and the damage multiply the model's states, so its bounds fell from 5 data and 4 state frames to 4 and 3. Both rings still wrap.

## Slow management calls

Cancelling an attachment after 8 s never finishes if all take 10 s, and waiting never finishes if one hangs. Calls are now
repeated and raced, never abandoned. Two faults appeared only in the tests with a slow or small cloud. A repeated create call
recreated a volume after its deletion, which the audit now finds. A host whose slots were all taken by standby attachments could
never attach its own volume, so it now gives one up.

To tolerate late listings, the audit first compared only volumes that had not changed for 30 s under one leader. In the fault test,
elections and standby changes prevented that for two minutes, while a recoverer's volume stayed detached. The audit now runs every
2 s, skips only the attachment that changed, and starts at once under a new leader.
