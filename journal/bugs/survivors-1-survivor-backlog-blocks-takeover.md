# survivors-1: a survivor's backlog blocks a takeover

**Found by** the independent check of the fix of [capacity-2](capacity-2-coordinators-stay-offline-although-state-ring.md), with a WAL of 64 MiB. In an object store outage, 3,308 partitions stayed offline, and `status` had not warned.

**Cause.** A WAL counted the run lists of its records that are not uploaded against the third of its state ring. The limits and the controller's estimate omit them.
The sealed tails of partitions that had moved away were counted and omitted in the same way.

**Fix.** Neither counts against the third. They share the eighth of the ring that the run lists already had. A takeover after a backlog thus reaches the same size as
a backlog after a takeover always could, and the fix of [survivors-3](survivors-3-survivor-used-coordinators-reserve-retired-wal.md) lets a rotation of that size finish.

The size of a run list now includes 32 bytes for the two runs that its snapshot stores whole. Full run lists can then stop appends before a flush is due, so they start one.

**Failed attempt.** Without those 32 bytes, a full backlog and a full third made snapshots of 0.49 of the ring, and the survivor retired its WAL. Stopping the run lists earlier
beside much state did not help, because the takeover can come last. The snapshots now take 0.445 in that test.

**Cost.** The run lists reach their limit about five segments earlier. With the default WAL, which has 383, that limit needs over 50,000 partitions with a batch in every segment.
`tidelog_log_state_bytes` includes the 32 bytes.

**Limits.** This fix caused [rotation-1](rotation-1-sealed-tails-run-lists-together-exhaust.md) and [rotation-2](rotation-2-run-lists-fixed-size-stops-producers.md), whose fixes replace the limits and the cost above. Backlog state beyond 9/64 of the ring counts against the third.

**Tests.** `StateCapacityTest.takesOverOnASurvivorWhoseBacklogHasLongRunLists`, `takesOverOnASurvivorWhoseBacklogHasSealedTails` and
`uploadsBeforeTheFlushIntervalWhenTheRunListsAreFull`, and `findings/survivors/backlog-blocks-takeover`.
