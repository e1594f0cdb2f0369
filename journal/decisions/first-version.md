# The first complete version

Commit `cfe96f0` is the first in which stock clients stream through a cluster and survive a broker's death. Later versions
are measured against it, with the method of [Benchmarks](../runs/benchmarks-before-0.4.0.md) and the current load generator.

Fleet shape at 75 MB/s, stock Java clients, on the same machine within half an hour:

| | Runs | CPU s/GB | Volume service, s/GB | Acknowledgement p50 / p99, ms | End-to-end p99, ms |
|---|---|---|---|---|---|
| Kafka 4.4.0, tuned | 3 | 97 to 101 | | 1,360 to 2,916 / 6,095 to 14,746 | 5,931 to 14,615 |
| `cfe96f0`, 45 + 30 s | 1 | 27.2 | 7.1 | 8.6 / 18.6 | 28.0 |
| `5ee6142`, 45 + 45 s | 2 | 18.4 to 18.7 | 4.7 to 4.8 | 10.8 / 21.5 to 31.7 | 36.9 to 43.3 |
| `5ee6142`, 45 + 300 s | 1 | 15.5 | 3.7 | 10.0 / 17.9 | 34.3 |

The later version uses a third less CPU in runs of similar length, and pays for it in latency: pacing adds 2 ms to the median
acknowledgement and 5 ms to the median delivery, and leaves less room under the targets. `network.pacing.max.ms=0` turns it
off. [data-path.md](data-path.md) has each step.
