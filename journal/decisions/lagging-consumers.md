# Consumers that are behind

**Problem.** In the day at 3 GB/s, light consumers lagged by up to 188 s. Consumers that caught up raised the producers' p99 to between 23 and 55 ms, and a broker's first replay had been measured at 28 to 37 ms.

**Limit.** The busiest partitions receive 14 MB/s, and a connection on those machines carries 55 MB/s or more. A pause of 4 s should therefore be gone 1.4 s later. A catch-up needs no time on the log's thread, so it should leave the p99 at 12 ms.

Unless a section says otherwise, each figure is one run on 6 shared cores of an AMD EPYC guest.

## The light consumer was the first limit

It waited 100 ms between two requests also while it was behind. It thus read at most 21 MB/s of a partition, and less than 14 once a request took 150 ms. Stock consumers have no such interval.
It now fetches again at once while any of its positions is below the high watermark. Its limits are unchanged, so the load has only more requests.

Four brokers were behind a proxy with 55 MB/s for each connection and round trips of 3 ms, of which 1% took 40. Two partitions received 14 MB/s of JSON each. The consumer's process was stopped for 4 s four times:
alone, beside four moves of its busiest partition, beside a kill and beside a drain. It wrote the records that it timed, so a stop counts about twice.

| The consumer's process | Build | Worst lag, s | Steal in the worst 3 s |
|---|---|---|---|
| Otherwise runs freely | Before | 9.0, and gone 12 to 16 s after each stop | 17% |
| Is also stopped for 100 of every 200 ms | Before | 39.3, and still rising | 23% |
| The same | After | 8.2, and gone 8 to 16 s after each stop | 12% |

Moves, the takeover and the drain added about 2 s at most. The guess that reads from a former owner were the limit was wrong. Stock consumers did not run in this setup.

## Where the lag of the full-size day comes from

The next day at 3 GB/s had that change and none of the following ones. Its machines were much slower than before, and **the worst lag was 437 s, which misses the required 10 s.**
Each of the 23,877 episodes in which one group lagged by over 10 s in one partition got the first of these causes that applied:

| Cause | Episodes | Median, s | Worst, s |
|---|---|---|---|
| The consumer's machine lost over one of its 5 cores for 10 s | 19,153 | 16.7 | 437 |
| That generator's own acknowledgements were within 5 s of the lag, which counts from the intended send time | 4,723 | 12.2 | 54 |
| A broker lost over a core, or took over 300 ms for a commit | 1 | 31 | 31 |
| None | 0 | | |

The second row compares with the generator's slowest acknowledgement in any partition, so it may hide a slow read. One traced episode had both: after 44 s of delayed writes, the lag stayed between 17 and 27 s
for 26 s, on a broker that served the replay and had lost about a core. The worst generators received 59 to 117 of the 140 MB/s that the others did, and plain TCP fell short there too.
On the three generators that I traced, pauses of a minute or more were not starvation within a response: single Fetch requests to the partition's brokers took 10 to 30 s.

What stands in the way is therefore the generators' machines, and the time until a slow broker loses its load.

## A busy partition beside a replay

Cold reads waited for the rate limit in arrival order, so each partition got the same rate. The floor rose with the lagging consumers' ingest, but every replayed partition took a part of that rise.

| Option | Outcome |
|---|---|
| A credit of twice the growth, which bypasses the queue | Not built. The reported growth is at most the bytes sent, so a consumer spends it in a few reads and then waits a whole round |
| Deadlines from the records' timestamps | Not built. A topic that was filled quickly would look as urgent as a busy one |
| **Fair queueing, weighted by twice the partition's current ingest** | A default Java consumer of 14 MB/s, beside a replay of 200 partitions at the floor, read 28 MB/s instead of 2.4. It needed 6 s to get there. The replay kept about 92 of its 95 MB/s |

Both queues need it: compressed extents wait for their delivery, and incompressible ones for their GET.

## Producers beside a catch-up

The log runs on the first network thread, which also built and sent responses of up to 8 MiB, at about 9 ms each. The load balancer adds threads only after the fact, and then mixes producers with those consumers.

Three groups of light consumers read the last 35 s of a live load of 25 MB/s, on a broker with 3 cores. The p99 was 12 ms without them.

| Option | Acknowledgement p99 over 14 s, ms | Steal, cores |
|---|---|---|
| Before | 80 | 0.07 |
| Move to the isolation loop after the first large response | 30. One thread limits all consumers, and its buffers are mapped anew for each response | 0.01 |
| Move to one of several bulk loops after that response | 136 and 18. The first responses still took 110 ms of the log's thread | 0.04, 0.07 |
| **Move before that response** | 13.5 | 0.04 |
| Smaller responses | Not built. They bring back [reading-6](../bugs/reading-6-cold-responses-ignore-the-requests-limits.md) for a client that polls slowly | |
| `nice` 10 for the cold reads' and compilers' threads | No result: the run had 0.84 cores of steal | |

The second row's run also read 136 MB/s from the volume, which exposed [catch-up-2](../bugs/catch-up-2-large-response-empties-the-hot-cache.md).

Then both builds ran alternately on an idle guest with 32 vCPUs, of which the broker had 4. All clients were stock Java clients, and the live load was the *fleet* shape at 25 MB/s.
The second build has the bulk loops, the fair queue, the fix of catch-up-2 and `MetaspaceSize`, whose gains were not measured separately there.

| | Before | After |
|---|---|---|
| p99 without a replay, ms | 12.0, 12.2, 12.5 | 11.9, 12.0, 13.5 |
| p99 in the 15 s of a first, unlimited replay of JSON, ms | 15.8, 13.6, 13.7 | 13.5, 13.4, 14.1 |
| Its worst second, ms | 48, 17, 18 | 31, 24, 27 |
| That replay, MB/s | 142, 321, 406 | 449, 489, 526 |
| p99 in 6 s in which three groups read the last 25 s, ms | 203, 274, 266 | 15.9, 14.9, 14.6 |
| That catch-up, MB/s | 677, 633, 688 | 996, 817, 987 |
| Steal in the catch-up, cores; at most 0.01 in the replay | 0.01, 0.40, 0.04 | 0.11, 0.01, 0.00 |

**The 28 to 37 ms of a first replay did not reproduce as a p99 over 15 s,** only in single seconds. The replay's second second still has 24 to 31 ms, which is no better than before. Its cause was not found.
In the first 5 s, the compilers take 2.5 s of CPU. One run also had a marking cycle for new classes, with pauses of 29, 50 and 11 ms, which `-XX:MetaspaceSize=256m` now avoids. Decompression was never on a network thread.

**Cost.** A broker has one more thread for every two network threads, and those limit its lagging consumers to half of the cores.
