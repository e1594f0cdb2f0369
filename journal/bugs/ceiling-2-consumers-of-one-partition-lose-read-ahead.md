# ceiling-2: several lagging consumers of one hot partition can lose their read-ahead

**State:** fixed.
**Test:** `SharedReadAheadTest`

**Found by** [the test of limits under load](../reports/ceiling-limits-under-load.md), in 2 of 3 runs, so one pass proves nothing. It breaks the statements that a broker reads ahead of a sequential consumer, and that every lag shrinks.

**How it showed.** One broker with default settings and no fault. One of 20 partitions receives 83 of 100 MB/s. Three default Java consumers each read all partitions, and stop polling together for 15 s.

| Consumers | Each reads of the hot partition, MB/s | Lag | Steal, cores |
|---|---|---|---|
| 3 | 60 to 90 | Rose from 18 to 24 s within 45 s | 0.78 |
| 3 | 90 to 105 | Fell only from 18 to 14 s within 35 s | 0.09 |
| 3 | 130 to 280 | Gone within 20 s | 0.13 |
| Control: 1 | 190 to 270 | Gone within 15 s | 0.34 |

In the second run, five of seven cores were idle, and the limit on cold reads was at its maximum of 1 GiB/s. Ten seconds had 38 GETs and 114 cache misses, so all three consumers waited for every GET.

Four consumers of a single partition with 100 MB/s read 125 MB/s each for 20 s, and needed 30 s to catch up. With staggered pauses, the last needed about 10 s. Three consumers of 50 MB/s of random values caught up in 10 s.

**Cause,** confirmed by the test. `ReadAhead` identifies a reader only by its position. A consumer that follows another by a few extents finds no entry, starts with a window of 0, and never waits, so its window does not grow.
When it reaches the leading one, `recordRead` replaces that one's entry, and the larger window is lost.

**Fix.** An entry that replaces another keeps the larger window. In the test, the leading consumer waited for 75 of 400 reads before, and for at most 5 now. The load below has not been repeated.

**To reproduce.** Run `tidelog bench --client light --shape bulk --producers 4 --topic-prefix load --groups 0 --topics 20 --partitions 20 --topic-skew 3 --rate 100`, and pause three consumers of those topics for 15 s.
