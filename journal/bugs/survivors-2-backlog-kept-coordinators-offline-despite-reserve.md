# survivors-2: a backlog kept coordinators offline despite their reserve

**State:** fixed.
**Test:** `StateCapacityTest.takesOverOnASurvivorWhoseBacklogHasLongRunLists`, `enlargesTheWalOfASurvivorThatCannotHoldATakeover`

[A WAL now grows](../decisions/wal-growth.md) when it is full without run lists. The rest describes release 0.3.0.

**Found by** the independent check of the fix of [capacity-2](capacity-2-coordinators-stay-offline-although-state-ring.md), with a WAL of 64 MiB. 25 partitions of `__consumer_offsets` stayed offline through an outage after a second takeover.

**Cause.** The reserve covered only the internal partitions' own size, and the run lists of [survivors-1](survivors-1-survivor-backlog-blocks-takeover.md) took the other state beyond the third.

**Partly fixed.** The reserve was undone. Since the fix of survivors-1, run lists do not count against the third. A third that is full without them is the remaining case of capacity-2, which has the test.

**Test.** `findings/survivors/backlog-disables-coordinator-reserve`. All coordinators are served after 3 s.

**The script's precondition** was wrong after the fix of survivors-1, and the independent check of that fix replaced it. The script writes until
`tidelog_log_state_bytes` exceeds the third, and requires an excess below 300,000 bytes. That metric now includes 32 bytes for each partition with a
backlog, so the first round of records raised it by 955,648 bytes. The script then stopped writing before any run was packed, and exited with 2.

Removing the upper bound would have kept that smaller backlog. The script instead measures the first round's growth, which was 0 before the fix, and
subtracts it. The bounds, the workload, the timing and the verdict are thus the original ones. It passes with an excess of 175,251 bytes, and
the fix's parent commit still fails with 167,027: 25 coordinators have no leader after 43 s.
