# Benchmarks of release 0.4.0

Commit `8bc73934` against release 0.3.0 (`3b8ad6b3`). [Benchmarks](../../docs/reference/benchmarks.md) has the machine and the commands, and
[the earlier page](benchmarks-before-0.4.0.md) the figures that these replace. Every run is listed, and passed verification unless it says otherwise.
CPU is in s/GB, latency in ms and steal time in cores. `Server` is brokers and controllers. Where no null server is listed, the command was ended before that run.

## Fleet, three brokers

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 74.9 | 26.3 | 2.4 | 8.7 | 2.2 | 198 | 16.3 | 1,573 | 1,737 | 1,606 | 2.44 |
| 0.4.0, 1 | 75.0 | 15.5 | 1.0 | 4.2 | 2.1 | 166 | 8.8 | 17.7 | 27.4 | 38.1 | 0.01 |
| 0.3.0, 2 | 75.1 | 22.5 | 2.3 | 7.2 | 2.0 | 185 | 11.2 | 21.4 | 28.2 | 35.6 | 0.04 |
| 0.4.0, 2 | 74.9 | 16.1 | 1.0 | 4.5 | 2.2 | 175 | 8.9 | 17.3 | 26.5 | 37.9 | 0.04 |
| 0.3.0, 3 | 75.0 | 23.4 | 2.3 | 7.4 | 2.1 | 193 | 11.5 | 22.3 | 30.0 | 36.9 | 0.10 |
| 0.4.0, 3 | 75.1 | 15.9 | 1.0 | 4.5 | 2.2 | 168 | 8.8 | 17.0 | 25.0 | 37.1 | 0.02 |
| Null server | 75.0 | 42.7 |  |  |  | 260 | 5.0 | 11.3 | 14.3 | 13.2 | 1.00 |

## Fleet, one broker

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 75.0 | 13.2 | 1.7 | 4.2 | 1.7 | 83.1 | 19.3 | 66.0 | 78.8 | 91.1 | 2.73 |
| 0.4.0, 1 | 74.8 | 9.3 | 0.9 | 2.7 | 1.7 | 72.2 | 9.3 | 26.0 | 33.3 | 48.9 | 0.35 |
| 0.3.0, 2 | 75.0 | 11.0 | 1.5 | 3.3 | 1.6 | 71.9 | 12.0 | 29.3 | 41.7 | 41.7 | 0.08 |
| 0.4.0, 2 | 75.1 | 8.3 | 0.8 | 2.5 | 1.9 | 66.5 | 8.9 | 27.9 | 40.7 | 43.0 | 0.02 |
| 0.3.0, 3 | 75.0 | 12.5 | 1.5 | 3.6 | 1.7 | 78.6 | 13.1 | 32.4 | 55.8 | 48.4 | 0.10 |
| 0.4.0, 3 | 75.1 | 9.6 | 0.9 | 2.8 | 1.8 | 81.1 | 9.7 | 32.4 | 37.6 | 52.5 | 0.39 |

## Gateway

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 49.2 | 57.3 | 3.5 | 15.7 | 3.5 | 51.4 | 10.1 | 35.8 | 52.2 | 49.4 | 0.03 |
| 0.4.0, 1 | 49.2 | 43.5 | 1.9 | 7.5 | 5.4 | 51.4 | 6.9 | 25.5 | 56.1 | 49.2 | 0.03 |
| 0.3.0, 2 | 49.1 | 53.6 | 3.8 | 14.2 | 3.3 | 54.4 | 9.8 | 38.1 | 61.7 | 52.0 | 0.01 |
| 0.4.0, 2 | 49.2 | 44.4 | 2.0 | 7.8 | 5.6 | 48.0 | 7.0 | 22.1 | 31.0 | 39.7 | 0.01 |
| 0.3.0, 3 | 49.3 | 52.6 | 3.3 | 14.1 | 3.3 | 50.2 | 9.5 | 32.5 | 55.8 | 44.3 | 0.02 |
| 0.4.0, 3 | 49.2 | 40.7 | 1.9 | 7.4 | 5.6 | 51.1 | 6.8 | 20.2 | 30.5 | 38.7 | 0.02 |

## Fanout

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 24.6 | 76.4 | 5.5 | 12.1 | 2.5 | 80.3 | 8.9 | 45.6 | 63.2 | 67.1 | 0.01 |
| 0.4.0, 1 | 24.6 | 54.6 | 3.1 | 8.5 | 3.5 | 81.1 | 7.0 | 33.0 | 50.9 | 48.4 | 0.01 |
| 0.3.0, 2 | 24.6 | 70.3 | 5.1 | 11.3 | 2.3 | 86.8 | 8.3 | 30.5 | 43.3 | 49.4 | 0.01 |
| 0.4.0, 2 | 24.5 | 55.7 | 3.1 | 7.6 | 3.8 | 84.0 | 7.1 | 31.1 | 55.8 | 48.6 | 0.01 |
| 0.3.0, 3 | 24.6 | 75.8 | 6.1 | 12.2 | 2.9 | 84.3 | 9.2 | 35.3 | 47.1 | 55.3 | 0.01 |
| 0.4.0, 3 | 24.5 | 59.5 | 3.3 | 10.2 | 3.9 | 85.7 | 8.6 | 41.5 | 54.5 | 56.3 | 0.01 |

## Trough

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 32.9 | 80.2 | 5.3 | 11.2 | 3.4 | 89.1 | 25.3 | 89.1 | 121 | 114 | 1.84 |
| 0.4.0, 1 | 32.8 | 65.0 | 2.3 | 9.9 | 3.0 | 93.2 | 31.4 | 104 | 131 | 114 | 1.78 |
| 0.3.0, 2 | 32.8 | 79.3 | 5.3 | 9.8 | 3.2 | 82.7 | 56.8 | 102 | 125 | 132 | 5.76 |
| 0.4.0, 2 | 32.8 | 65.8 | 2.5 | 7.3 | 3.1 | 87.1 | 66.0 | 121 | 158 | 134 | 5.79 |
| 0.3.0, 3 | 32.8 | 78.3 | 5.5 | 9.8 | 3.3 | 82.9 | 56.8 | 364 | 498 | 381 | 4.49 |
| 0.4.0, 3 | 32.8 | 67.2 | 2.5 | 7.7 | 3.1 | 88.3 | 64.5 | 322 | 440 | 332 | 4.48 |

## Trough by collector

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| G1, 1 | 32.8 | 68.2 | 2.5 | 9.6 | 3.0 | 85.6 | 13.8 | 48.1 | 68.1 | 61.2 | 0.02 |
| ZGC, 1 | 32.8 | 69.7 | 2.3 | 8.5 | 2.8 | 89.4 | 11.6 | 37.1 | 49.9 | 53.8 | 0.02 |
| G1, 2 | 32.6 | 64.3 | 2.5 | 8.9 | 2.9 | 87.9 | 12.0 | 47.9 | 57.3 | 60.4 | 0.01 |
| ZGC, 2 | 32.8 | 71.3 | 2.4 | 7.6 | 3.0 | 86.4 | 10.6 | 38.7 | 52.0 | 52.7 | 0.01 |
| G1, 3 | 32.8 | 63.2 | 2.4 | 9.4 | 2.8 | 87.5 | 16.2 | 51.5 | 73.2 | 63.5 | 0.07 |
| ZGC, 3 | 32.7 | 69.1 | 2.2 | 8.0 | 2.9 | 91.1 | 10.8 | 52.2 | 62.5 | 63.2 | 0.07 |

## High rates

Fleet, then gateway. One run each.

| Run | MB/s | Server | Of which controllers | Volume services | Object service | Clients | p50 | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, 1 | 300 | 6.1 | 0.5 | 1.2 | 2.1 | 7.4 | 6.7 | 13.4 | 17.5 | 19.8 | 0.00 |
| 0.4.0, 1 | 205 | 22.5 | 0.5 | 1.5 | 1.9 | 29.0 | 4.7 | 11.0 | 15.5 | 19.7 | 0.01 |

## Observations

- The runs used three guests: one for trough and the fleet on three brokers, one for fanout, gateway and the collectors, and one for the rest.
- The first 0.3.0 run of the fleet on three brokers had 2.4 cores of steal time, which favors 0.4.0. The other two rounds give ratios of 0.72 and 0.68.
- The warm-ups are short. The JIT compiler still has 10% of 0.4.0's CPU on three brokers, and 15% on one.
- The network threads of 0.3.0's second runs used these s/GB in the kernel and in user space: fleet 8.0 and 6.4, on one broker 3.4 and 3.2,
  gateway 25.8 and 14.7, fanout 41.5 and 18.2, trough 45.3 and 22.8. User time fell by a quarter to two fifths, and kernel time by at most a seventh.
- The end-to-end p99 of the fleet on three brokers rose by about 1 ms. The object service needs more CPU on gateway and fanout, and the volume service less.
- Side-by-side runs saved time, but two clusters then wrote to one disk. That is the probable cause of their slow `volume` stage; no run isolated it.

## Ratios of the CPU

| Load | Target | Measured |
|---|---|---|
| Fleet, three brokers | 0.6 | 0.66 |
| Fleet, one broker | 0.55 | 0.74 |
| Gateway, fanout, trough | 0.7 | 0.79, 0.76, 0.83 |
