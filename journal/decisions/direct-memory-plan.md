# One plan for direct memory, and a window for each consumer

**Problem.** Slow consumers halted brokers ([saturation-1](../bugs/saturation-1-slow-replays-halt-a-broker.md), [saturation-2](../bugs/saturation-2-outage-beside-replay-halts-a-broker.md)), blocked
producers and starved tail consumers. Adding up the limits showed why. With 1.5 GiB they came to 796 MiB of 744, and with 6 GiB to 3,696 of 3,744, both without
a compaction's object of 128 MiB, producers' state and the allocators' chunks. An oversized first batch was exempt for every connection at once.

## The total

| Option | Outcome |
|---|---|
| Static limits whose sum fits, with the cold cache as the remainder | Not built. It leaves about 350 of 1,024 MiB of cold cache at 6 GiB, for a worst case that needs every budget full |
| The cold cache gets what the other budgets have not charged | Not built. It misses what no budget sees, which is the cause of [soak-1](../bugs/soak-1-idle-allocator-chunks-exhaust-direct-memory.md) |
| Catch `OutOfMemoryError` only | Not enough. The JDK first runs a full collection and sleeps for half a second, and any other allocation could fail instead |
| **Static limits that fit with a quarter of the cold cache, and caches that yield to the measured usage** | No default changes at 6 GiB or more. Below, the limits scale with the direct memory beyond a fixed 256 MiB |

With 1.5 GiB the hot cache falls from 256 to 143 MiB. In the script of saturation-2, the peak fell from 743 MiB, where the broker halted, to 655. The cold cache shrank from 59 to 20 MiB while the backlog was uploaded, and grew back within 5 s.

## Unsent responses

A response holds its memory for as long as its client reads. By Little's law, responses that each take 100 ms to read need a tenth of a second of the broker's egress, however many clients there are.

| Option | Outcome |
|---|---|
| 16 KiB for everyone once the budget is full, and close transfers after 3 s | The earlier design. Tail consumers fell to 7 of 100 MB/s, and slow ones received nothing |
| Keep a cold read's reservation until the write completes | Not built. Slow consumers would then hold the memory that fast replays need for their reads, and hot batches would stay uncharged |
| A FIFO queue for large responses | Not built. A fast consumer would wait behind thousands of slow transfers, and a position has to outlive the request's `max.wait.ms` |
| **Beyond half of the budget, a response is what its connection read in 100 ms** | 300 consumers at 1 MB/s hold about 130 MiB and get 270 MB/s. The tail consumers lag by at most 0.8 s |

A batch above the window cannot be split. It is admitted up to 14/16 of the budget for a connection whose last transfer took over a second, and up to 15/16 for an unmeasured one. Cold reads have the same thresholds.
Waiting requests retry every 100 ms, so the order within a class is random. Network threads admit concurrently, and can each exceed a threshold by one response.

A home sizes a Fetch by the same window, against its own budget too. It divides that limit among the owners, so a response may stay below half of the window although records wait. Any response with records therefore doubles it.
A home takes the memory only when the owners answer. When 300 slow homed consumers started at once, all were sized for an empty budget, and homed tail consumers got 2 of 100 MB/s for about 9 s before they caught up.
Applying the window from the first request would avoid that, and was not built because it slows the start of every homed consumer.

## Segments of unsent responses

Copying every batch would slow the *bulk* shape, whose responses rarely fit the socket. Copying at eviction is too late, because evicting a pinned segment frees nothing and the cache evicts on.
A timer of 100 ms would copy for every moderately slow consumer. The unsent rest of a batch is therefore copied once its segment is in the older half of the cache, checked at the flush and then every second.
A broker that fills half of its hot cache in under a second can still make producers wait for that check.

## The rate of cold reads

The floor was the minimum plus the growth of the partitions that are read, as the read-ahead saw it. Three groups at the same offsets looked like one reader there, and partitions grew by one upload at a time,
so the estimate needed 30 s. It reached 183 of the 300 MB/s that the consumers needed. Fetch sessions now report the growth, for each consumer, from the high watermark. Each report is at most the bytes sent,
so consumers that are slow by themselves cannot unlock the rate for others. The floor is the minimum plus twice that.

Comparing the producers' latency only with its baseline, without the cap of 10 ms, was not adopted. The floor already guarantees that lags shrink, and a broker whose p99 is over 10 ms has the least room below 20.

## Cost on the hot path

`tidelog bench compare` ran three alternating rounds with light clients and a broker on 4 cores. Nine of the twelve runs had over 0.25 cores of steal time, so they show nothing about latency.

| Server CPU, s/GB | Before | After | Ratio, and its 95% interval |
|---|---|---|---|
| *bulk*, 200 MB/s | 7.17, 7.84, 7.22 | 7.08, 7.65, 7.33 | 0.99 (0.94 to 1.05) |
| *fanout*, 25 MB/s | 60.2, 54.7, 61.0 | 63.2, 55.0, 59.9 | 1.01 (0.93 to 1.10) |
