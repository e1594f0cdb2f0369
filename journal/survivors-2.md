# survivors-2: a backlog kept coordinators offline despite their reserve

**Found by** the independent check of the fix of [capacity-2](capacity-2.md), with a WAL of 64 MiB. 25 partitions of `__consumer_offsets` stayed offline through an outage after a second takeover.

**Cause.** The reserve covered only the internal partitions' own size, and the run lists of [survivors-1](survivors-1.md) took the other state beyond the third.

**Not fixed.** The reserve was undone, so this is the remaining case of capacity-2, and shares its test.
