# Comparing builds, and timing the stages of a Produce

## Problem

Three runs of 0.3.0 needed 28.9, 23.7 and 24.5 CPU s/GB, while a local change gains 0 to 6%. Results stated neither the steal time
nor where a request's time went.

## Decisions

| Question | Choice | Alternatives, which were not built |
|---|---|---|
| Unit of replication | New JVMs for each run; Student's interval over the rounds' log ratios | Windows of one long run save warm-ups, but hide the variation between JVM instances |
| Host load | Simultaneous sides that swap cores, or alternation | Excluding runs with steal time would select the results |
| Stage times | One request in 31 reads the clock five times and updates seven histograms; each poll and each commit reads it once | Timing every request costs 31 times as much; one sample per cycle overweights light cycles |
| Arrival time | Half the time between two polls | Kernel timestamps need `recvmsg` on every read |

The histograms' cost was not measured by itself. At about 1 µs per sampled request, it is an estimated 0.15% of a small request's 23 µs.

## A/A runs

Both had an idle 32-vCPU AMD EPYC guest, the parallel schedule, 75 MB/s of fleet on three brokers, random payloads and `--in-memory`.

**Java clients, `70a5a418`, 6 + 10 cores per side, 40 + 40 s.** The wrong guess was that 10 cores suffice for the clients: they were saturated,
and use 12 to 14 when they can. An outer timeout ended the command during the floor runs, and only the end of its progress was kept.
The command now prints its report also after a signal. Nine of the twelve runs are lost; the other three were verified.

| Run | Server s/GB | Services | Clients | p50, ms | p99 | Steal, cores |
|---|---|---|---|---|---|---|
| B5 | 26.75 | 6.83 | 130 | 13.70 | 40.96 | 0.022 |
| B6 | 24.06 | 6.35 | 130 | 12.22 | 33.28 | 0.363 |
| A6 | 24.15 | 6.35 | 129 | 12.99 | 39.42 | 0.358 |

**Light clients, `f332fc11`, 8 + 8 cores per side, 25 + 20 s.** A time limit ended the command in the fourth of four rounds, before the floor. All were verified.

| Run | Cores | Server s/GB | Services | Clients | p50, ms | p99 | p99.9 | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| A1 | 0-7 | 18.85 | 11.44 | 13.21 | 7.52 | 13.38 | 17.41 | 0.004 |
| B1 | 16-23 | 19.34 | 11.20 | 13.46 | 7.68 | 13.70 | 18.43 | 0.004 |
| B2 | 0-7 | 20.58 | 5.59 | 15.05 | 7.74 | 13.76 | 19.33 | 0.024 |
| A2 | 16-23 | 20.10 | 5.46 | 15.01 | 7.74 | 13.57 | 17.41 | 0.023 |
| A3 | 0-7 | 19.56 | 5.25 | 14.77 | 7.84 | 13.38 | 16.64 | 0.003 |
| B3 | 16-23 | 19.71 | 5.50 | 14.49 | 7.78 | 13.38 | 17.15 | 0.003 |

B/A is 1.019 (0.994 to 1.045) for the server's CPU, 1.004 (0.967 to 1.043) for p50 and 1.013 (0.983 to 1.043) for p99.
Rounds differ by 6.5% and the sides of a round by at most 2.6%, so pairing is what gives the interval of ±2.5%.
Three rounds are marginal for a gain of 3%: B was higher in all three, and the intervals of two of the seven stages excluded 1.
The services cost twice as much in a new guest's first round, probably because the host then backs the pages of tmpfs.
