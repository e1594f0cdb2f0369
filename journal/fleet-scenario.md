# Running the day on 120 brokers

**Problem.** Show the target on separate machines within 750 core-hours. The full fleet has 988 cores, so a minute costs
16 core-hours and the budget holds two runs of 18 minutes. docs/scale.md has the final run.

## Form

| Option | Outcome |
|---|---|
| A script that reaches every machine, such as by ssh | Rejected: it would tie the scenario to one way of managing machines |
| Stock clients as processes of the light generators' run | Rejected: each would consume a fiftieth of all bytes, and could not join a real group |
| **Parts that share a start time and a timetable; stock clients on topics of their own** | The owner of the machines performs six steps. The plot marks the faults that the controller saw, not the planned ones |

## The climb

| Step | Rate | Result |
|---|---|---|
| 12 brokers, one machine | 3 MB/s | A recoverer crashed on a stale sealed tail, and so did each next one: 8 brokers halted in 7 s. The bug was already fixed. A recovered WAL [no longer halts its recoverer](simulation.md#containing-a-corrupt-wal) |
| 120 brokers, one machine at load 65 | 3 MB/s | Java and light records verified. The replay's lookup timed out, and one librdkafka producer had sends outstanding 40 s after the end (cause not found) |
| 12 brokers, 30 machines | 300 MB/s | All records verified, but the replay fell below the retention. Takeovers took 9.0 s and 25.9 s |
| 120 brokers, 252 machines | 2,000 MB/s | Takeovers took 2.1 s and 4.1 s. Consumers of hot partitions fell below the retention, and the replay missed its phase (load-generator.md). We lost the stock clients' result files |
| 120 brokers, 252 machines | 1,600 MB/s | All verified. Takeovers took 1.3 s and 1.5 s. Two drains took 77 s |

The last run also had a retention of 200 s instead of 122 s. Its light consumers lagged by up to 154 s, so it needed that.

## One slow link explains most failures

We expected the machines' total bandwidth to be the limit. It was not: 14 machines each received 450 MB/s. The disks took
0.2 ms for a write. The limit is one pair of machines, at 32 to 107 MB/s under load, and a WAL uses one pair. A broker whose
link is saturated acknowledges in 1 to 3 s, but no single write exceeds the stall timeout, so nothing retires its WAL. It
refuses handoffs by timing out, stays the emptiest broker, and is chosen again.

| Where | Change | Effect |
|---|---|---|
| Takeover | Avoid a target that failed for 30 s, and keep the recoverer while its targets are at fault | With smaller producer snapshots and a lower rate, 25.9 s became 4.1 s. Not measured separately |
| Drain | Avoid the same targets | `BalancerTest` timed out before, and drains within 10 s now. Not run on machines |

The balancer still does not move load away from a slow WAL. That, or striping a WAL over several links, is the next step
for the trough's p99 of 0.8 s.

## Other findings

- Volumes were placed by the hash of a token that ends in their number. With 30 service nodes that hash is nearly the digit
  sum, which gives one node about 10 of 120 volumes (computed before the run). They now go to the nodes in turn.
- Request rate, at 25 MB/s on each of 12 brokers; Java's p99 in single seconds beside each light load:

  | Light producers, linger, fetch interval | Java ack p50 | p99 |
  |---|---|---|
  | 200, 20 ms, 50 ms | 28 to 43 ms | 47 to 212 ms |
  | 200, 5 ms, 50 ms | 33 to 43 ms | 93 to 305 ms |
  | 1,000, 5 ms, 50 ms | 35 to 55 ms | 261 to 391 ms |
  | 1,000, 5 ms, none | 36 to 52 ms | 159 to 408 ms |

  All four held the byte rate. We kept 1,000 producers, for their state, and chose a linger of 100 ms.
- We suspected that parallel uploads cause the latency spikes. Per second, p99 did not follow the PUT count, so uploads
  were not paced.
- Deletion lags the retention by 100 s or more even with shortened intervals. At 2 GB/s and 122 s, 490 GB were stored.
