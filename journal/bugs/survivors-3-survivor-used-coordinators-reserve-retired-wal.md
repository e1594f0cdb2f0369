# survivors-3: a survivor that used the coordinators' reserve retired its WAL repeatedly

**Found by** the independent check of the fix of [capacity-2](capacity-2-coordinators-stay-offline-although-state-ring.md), with a WAL of 64 MiB. Commits of 1.3 MB/s beside 9,000 batches per second caused two or three retirements in 40 s.

**Cause.** The ring is freed in segments of 1/8, so a rotation can have only 2/8 for its snapshots, and the reserve enlarged them.

**Fix.** The reserve is undone. Each retirement takes over all the survivor's partitions, and in an outage keeps a volume attached.
The bug that it fixed needs two failures in a fleet that `status` already reports as too small.

## A survivor at its limit, without the reserve

After the undo, the script still had one retirement in two of four runs. Nothing was lost.

**Causes.**

- Appends continued until 5/8 of the ring was used, without counting the queued descriptors. The rest had to hold up to all of a rotation's snapshots, which with run lists take 11/24.
- The part of a segment before the start marker was not reused: up to 1/8 of the smallest ring.
- Padding added a third to the steps of small snapshots.

**Fix.** Half of the ring is reserved for a rotation's snapshots: appends and handoffs wait once everything else, written or queued, takes the other half. Any state that fits in
half of the ring, less one record of descriptors, therefore finishes its rotations at any load. The writer reuses the ring up to the start marker, which needs no change in readers, since each frame has
its position. A step of small snapshots ends where its padding is at most 1/32.

**Cost.** Snapshots above a quarter of the ring are rewritten earlier, to leave room for the appends during the rotation: at a third, after 1/12 of the ring instead of 1/8, and never before 1/32.
A handoff that would exceed the half is refused until a rotation has finished; that bound was 5/8. In return, a rotation's own snapshots no longer stop appends.

With the new frame contents, seed 654 of `WalContainmentTest` damaged a descriptor's magic byte. Recovery contained that, but reported an exception of Kafka's parser. It now reports a corrupt WAL.

**Tests.** `StateCapacityTest.keepsItsWalUnderCommitsAfterATakeoverHasFilledTheStateRing`, `StateWriterTest`, and `findings/survivors/reserve-exhausts-state-ring`.
