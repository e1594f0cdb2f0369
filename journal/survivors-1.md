# survivors-1: a survivor's backlog blocks a takeover

**Found by** the independent check of the fix of [capacity-2](capacity-2.md), with a WAL of 64 MiB. In an object store outage, 3,308 partitions stayed offline, and `status` had not warned.

**Cause.** A WAL counts the run lists of its records that are not uploaded against the third of its state ring. The limits and the controller's estimate omit them.

**Not fixed,** and no change was tried for it. Admitting state beyond the third is what caused [survivors-3](survivors-3.md). Reserving the lists' maximum, 1/8 of the ring,
would lower the state that every broker accepts by 3/8.

**Test.** `findings/survivors/backlog-blocks-takeover` is expected to fail.
