# J22: other delays of a bystander

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the measurements of [request-limits.md](../../docs/reference/request-limits.md#measured-behavior). **Open.**

| Case | Delay | What is known |
|---|---|---|
| Six Produce requests of 65,536 valid batches | 182 ms | Computation, as measured below. The log thread already appends them in slices of 4,096 |
| A move of 48 MiB of group state | 76 to 453 ms | Computation: see [J22-group-state](J22-group-state.md) |
| 30,000 clients connect | 220 ms | Computation, as measured below with 15,000 on one broker |
| One safepoint | 181 ms | Seen once. Its cause is unknown |

**Search for a wait.** A bystander sent one record at a time to a single broker with default settings, and read the log thread's `/proc/PID/task/TID/schedstat` around each request.
The machine had 32 cores and a load average of about 40. Each value belongs to the slowest request of one run.

| Load | Delay, ms | The log thread ran, ms | It waited for a core, ms |
|---|---|---|---|
| None, with 65,536 idle partitions | 29 | 17 | 8 |
| Six requests of 65,536 batches | 65, 61, 52 | 49, 37, 44 | 6, 9, 4 |
| 15,000 clients connect | 52 | 24 | 22 |
| They all disconnect at once | 437, 439 | 387, 401 | 48, 37 |

The log thread slept for at most 15 ms of any of these delays, and no append waited for WAL space: the `wal_full` count stayed 0. There is thus no wait to remove, and no change was made.
Only faster code, or less of this work on the log thread, would help. The delays of 182 and 220 ms did not repeat. The disconnection had not been measured before.

A test for these would be a speed target, so there is none.
