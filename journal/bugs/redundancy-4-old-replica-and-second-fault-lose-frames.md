# redundancy-4: an old replica and a second faulty one lose frames with only a warning

**State:** open.
**Expected-to-fail test:** `EndVoteTest.reportsTheLossOfAnOldAndAnEmptyCopy`

A frame is confirmed by replicas A and B, and has not reached C. Before its upload, the broker fails, A returns with an old disk (or loses its newest marker
and that frame), and B is old, empty or lost. A and C then vote for an end before the frame. Acknowledged records are lost and their offsets are assigned again.
The recoverer logs that the end holds "provided that at most one replica has lost writes".

The frames at risk are those that C lacks: milliseconds' worth while it is healthy, and all since its drop, or since the opening that it missed.

Both copies are gone, so the bug is the missing report. The disks equal those after a power loss before that frame with B empty, which must recover without an operator.

| Option | Problem |
|---|---|
| Never count a restarted replica | Every power loss needs an operator |
| Acknowledge after all three replicas | Any one service stalls producers |
| Report corruption if a distrusted vote is needed beside a dropped or unopened replica | Not built. It would leave only the milliseconds, but needs an operator after a restart and one loss, when nothing is lost |
| Record confirmed positions in the controllers' log | Not built. It bounds the silent loss by the interval, at one entry per interval |

To avoid it, never start a volume service on a snapshot or backup of its disk. Start it empty.
