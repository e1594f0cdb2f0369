# J7: a kill beside 20 drains stalled clients for over 5 s

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the measurement of that storm for the release: a consumer paused for 5.6 s, and nobody traced it.
**One wait is fixed. Clients that are short of CPU can still stall for over 5 s.**

## Runs

All nodes and clients shared one machine with 32 cores and one disk with other builds and clusters, so most of the load is not the storm's.
Every run had 2.17 to 2.20 GB that was not uploaded, and read back every record, also of that backlog.

```sh
tidelog failover-bench kill --dir DIR --runs 3 --draining 20 --backlog-mb 2000 --set cache.hot.bytes=268435456 \
  -- --partitions 1500 --rate 40 --producers 4 --groups 1 --warmup 8
```

| Code | Load average | Writable, s | Slowest acknowledgement, s | Consumer, s | Commits, s |
|---|---|---|---|---|---|
| Before | 61 | 1.46 | 3.42 | 3.74 | 1.69 |
| Before | 100 | 1.53 | **6.91** | **5.21** | 1.98 |
| Before | 74 | 0.84 | 1.47 | 1.32 | 1.06 |
| [Smaller rounds](core-7-moving-partitions-stay-paused-while-controllers.md) and tracing | 79 | 1.17 | **5.87** | 4.60 | 1.74 |
| Smaller rounds and tracing | 73 | 1.29 | 2.13 | 2.54 | 1.40 |
| Fixed | 55 | 1.01 | 1.52 | 1.64 | 1.28 |
| Fixed | 111 | 1.37 | 4.00 | 2.36 | 1.26 |
| Fixed | 61 | 0.98 | 1.41 | 1.54 | 1.18 |

These are all the runs. The load varied more than the versions differ, so the table does not measure the fix.

## The consumer's wait

The traced build logged each status change, response and tail read of every 15th partition.

**Cause.** After a change of owner, a consumer that is one batch behind needs a read of the former owner's tail. Such a read is charged 1 MiB while it runs, so a session runs
16. The first result ended the Fetch, and the memory that the others returned started no further read until the next Fetch. A consumer thus needed one round trip for about every 16 partitions,
or 23 in the release's storm. In the trace, reads of 20 ms waited up to 1.2 s for their start.

**Fix.** `ColdReadScheduler` keeps the tail reads that got no memory, and starts them when other reads finish, also between requests. The limits are unchanged.

**Cost.** A session reads ahead for a consumer that may not return. Those results are within its 16 MiB, and are discarded after 10 s as before.

**Test.** `MovedTailFetchTest`. Without the fix, two requests left 82 of 100 partitions unread.

## The producers' stalls

In the run with 5.87 s, the killed broker's partitions were active on their targets after 1.2 s. For the next 3 s, each producer's responses came
in bursts up to 1.2 s apart, from all three targets at once. Only two sampled batches were refused for their order, no handoff was abandoned, and no tail read was refused.

The likely cause is the producers' own network threads. Each node is a scheduler autogroup, and all clients together are one. The generator needs about 4 cores, and got 2.2 to 3.3
in that stall and 0.8 to 1.2 in the one of 6.91 s, when the machine had 100 to 200 runnable threads and no idle time.
I sampled `schedstat` only in other runs: in the one with 4.00 s, the four threads were always runnable and waited for a core for 70% of the time.
The run with 6.91 s has only the nodes' logs, which show no abort, timeout or retry during the event.

The release's slowest run, on separate machines, cannot be traced again. Its takeover took 3.0 s because the recoverer [had not followed the WAL](../decisions/following-standby.md#what-remains). That did not recur in the three
runs whose logs I read.
