# Benchmarks of 0.5.0

Commit `64672697` against release 0.4.0 (`d57fd0fe`), the first version (`cfe96f0`) and Apache Kafka 4.4, on one idle KVM guest with 32 AMD EPYC vCPUs.
Every run is listed in its order, and passed verification. All used the generator of `64672697`, with random values.
CPU is that of brokers and controllers in s/GB, latency is in ms, and steal time in cores. [The analysis](../decisions/fleet-plateau.md) has the profile and the options.

## Fleet

75 MB/s on three brokers, seconds 30 to 90. The cluster and its services had 8 cores, and the stock Java clients 24. The runs of the next section preceded these, so none was the guest's first.

| Run | CPU | Network threads | Optimizing compiler | Clients | p50 | p99 | p99.9 | End to end: p50 | p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | **16.78** | 11.16 | 1.39 | 170 | 8.7 | 15.3 | 18.7 | 19.6 | 35.6 | 0.02 |
| 0.4.0 | 16.12 | 10.69 | 1.47 | 162 | 8.7 | 17.0 | 25.9 | 19.7 | 37.1 | 0.01 |
| First version | 27.77 | 22.07 | 1.20 | 205 | 8.8 | 21.6 | 35.1 | 16.6 | 31.1 | 0.06 |
| 0.5.0 | 16.27 | 10.81 | 1.38 | 165 | 8.7 | 15.7 | 56.3 | 19.6 | 36.4 | 0.01 |
| 0.4.0 | 16.19 | 10.71 | 1.53 | 165 | 8.8 | 16.8 | 22.1 | 19.8 | 37.1 | 0.02 |
| First version | 28.04 | 22.61 | 1.03 | 194 | 8.8 | 23.0 | 34.8 | 16.8 | 32.1 | 0.11 |
| 0.5.0 | 15.95 | 10.60 | 1.33 | 158 | 8.5 | 14.5 | 17.5 | 19.2 | 34.8 | 0.01 |
| 0.4.0 | 17.43 | 11.61 | 1.55 | 175 | 9.4 | 19.7 | 27.8 | 21.0 | 39.9 | **0.32** |
| First version | 26.98 | 21.42 | 1.21 | 189 | 8.6 | 18.9 | 28.7 | 16.3 | 28.8 | 0.02 |
| 0.5.0, three replicas of 1 GiB in memory, seconds 30 to 70 | 18.94 | 12.43 | 1.62 | 171 | 8.1 | 13.1 | 15.4 | 18.2 | 30.6 | 0.01 |
| Kafka, three replicas in memory; saturated | 103.4 | | | 244 | 844 | 4,719 | 7,275 | 803 | 4,522 | 0.05 |

**The CPU of 0.5.0 and 0.4.0 does not differ measurably, and one run of three misses 16.4.** In these six runs it is 0.098 to 0.101 times the clients' own, so the host's speed decides.
The second run of 0.5.0 had three seconds with a p99 of 48 to 75 ms, 10 and 20 s apart. An earlier run had two such seconds without a long collector pause in a broker. The cause was not found.

## Other shapes

One broker each, seconds 20 to 40, files in memory. Six clusters ran at once and shared their cores with their clients, so the p99 is higher than alone. The builds swapped cores for the second run. Steal time was at most 0.09.

| Load; cores | CPU: 0.4.0 | 0.5.0 | p99: 0.4.0 | 0.5.0 | End to end: 0.4.0 | 0.5.0 |
|---|---|---|---|---|---|---|
| Fanout, 16,000 requests/s; 8 | 53.0, 51.0 | 54.6, 50.9 | 16.9, 14.1 | 17.3, 11.6 | 34.8, 32.5 | 35.3, 31.5 |
| Bulk, 60 MB/s; 4 | 8.83, 8.63 | 9.09, 9.07 | 20.5, 13.9 | 17.7, 12.9 | 22.7, 15.3 | 19.5, 14.7 |
| Fleet from light clients, 25 MB/s, three replicas; 4 | 24.7, 21.5 | 23.1, 21.9 | 38.9, 21.9 | 36.9, 27.9 | 91.6, 37.6 | 60.7, 42.5 |

Bulk took 3 and 5% more CPU. Two pairs cannot separate that from noise, or name the change.

## Three replicas on one disk

The full fleet load on `61296259`, with three volume services on the guest's only disk. Each run was on another guest.

| Seconds; objects | CPU | p99; end to end | `volume`: mean; p99 | Steal |
|---|---|---|---|---|
| 30 to 70; on the disk | 16.9 | 213; 238 | 13.9; 212 | 0.04 |
| 25 to 55; on the disk | 18.7 | 140; 167 | 11.7; 106 | 0.01 |
| 30 to 90; in memory | 18.4 | 87; 108 | 5.5; 46 | 0.06 |

The delays began between seconds 32 and 38, and had ended by second 64 in the two runs that lasted so long. With the volumes in memory there were none, so they come from that disk, at 276 MB/s of synchronous writes.

## Homes

`bench/home-comparison.sh` with `ROUNDS=1` and `--shape fleet --warmup 8 --duration 10`, round 1. `d57fd0fe` and `61296259` ran side by side on 16 cores each, which were up to four fifths busy. One run each.

| MB/s | Routing | Brokers' cores: 0.4.0 | 0.5.0 | End to end, p50; p99: 0.4.0 | 0.5.0 | Steal |
|---|---|---|---|---|---|---|
| 30 | Owner | 1.20 | 1.32 | 19.8; 43.3 | 18.9; 37.4 | 0.19 |
| 30 | Home | 2.77 | 2.96 | 29.6; 88.6 | 26.9; 57.9 | 0.05 |
| 2 | Owner | 0.95 | 1.12 | 9.2; 18.7 | 9.0; 14.9 | 0.04 |
| 2 | Home | 2.71 | 3.43 | 17.3; 40.4 | 14.8; 28.9 | 0.07 |

The [extra round trip](../decisions/fresh-fetch-offsets.md) added no visible latency. The homed load took 7 and 27% more CPU, but the direct load also took 10 and 18% more, so its own cost is below these runs' resolution.
It stays, because it is what keeps a response's offsets fresh. A home's larger cost is older: in a profile, a third of the broker handled the full partition lists of Fetch requests without a session.
