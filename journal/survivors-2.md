# survivors-2: a backlog kept coordinators offline despite their reserve

**Found by** the independent check of the fix of [capacity-2](capacity-2.md), with a WAL of 64 MiB. 25 partitions of `__consumer_offsets` stayed offline through an outage after a second takeover.

**Cause.** The reserve covered only the internal partitions' own size, and the run lists of [survivors-1](survivors-1.md) took the other state beyond the third.

**Partly fixed.** The reserve was undone. Since the fix of survivors-1, run lists do not count against the third. A third that is full without them is the remaining case of capacity-2, which has the test.

`findings/survivors/backlog-disables-coordinator-reserve` exits with 2, because it requires `tidelog_log_state_bytes` to be within the former reserve. In one run without that precondition,
all coordinators were served after 3 s.
