# survivors-3: a survivor that used the coordinators' reserve retired its WAL repeatedly

**Found by** the independent check of the fix of [capacity-2](capacity-2.md), with a WAL of 64 MiB. Commits of 1.3 MB/s beside 9,000 batches per second caused two or three retirements in 40 s.

**Cause.** The ring is freed in segments of 1/8, so a rotation can have only 2/8 for its snapshots, and the reserve enlarged them.

**Fix.** The reserve is undone. Each retirement takes over all the survivor's partitions, and in an outage keeps a volume attached.
The bug that it fixed needs two failures in a fleet that `status` already reports as too small.

**What remains.** A survivor whose ring is at its limit can still retire its WAL under this load. The script's one run after the undo had one retirement, on a busy machine,
and a request waited for 13.8 s. Nothing was lost. No further fix was tried.

**Test.** `findings/survivors/reserve-exhausts-state-ring` is expected to fail.
