# What the fixes cost on the data path

The [fleet benchmark](benchmarks-before-0.4.0.md#fleet) ran with `--warmup 45 --duration 25`, alternately on both commits, on an otherwise idle guest
with 32 AMD EPYC vCPUs. Every run passed verification.

| Commit | CPU s/GB | Acknowledgement p50, ms | p99, ms |
|---|---|---|---|
| `8f42828f` | 23.9, 19.9, 18.9 | 28.2, 10.8, 10.6 | 73.7, 111.6, 18.9 |
| `46ee44e2` | 20.0, 18.3, 20.3 | 10.7, 10.2, 10.4 | 97.8, 18.7, 19.1 |

The host withheld CPU time in the first three runs. No cost shows within this spread. Compressed or large requests, and the latency
of controller decisions, were not measured.

The fixes of outages and failover were measured in the same way:

| Commit | CPU s/GB | Acknowledgement p50, ms | p99, ms | CPU time that the host withheld, s |
|---|---|---|---|---|
| `8f42828f` | 20.1, 21.9, 21.7 | 10.6, 12.0, 11.5 | 19.7, 28.3, 21.2 | 17, 41, 9 |
| `fada2820` | 21.7, 20.5, 23.9 | 11.5, 10.9, 12.7 | 22.1, 20.2, 26.4 | 62, 5, 69 |

The medians of the CPU time are equal. Three brokers do not show what the probe connections between 120 would cost.

With the fixes of clients and operations, and the batch checks of J38, the same comparison gave 21.1, 22.0 and 19.7 CPU s/GB, against 21.5, 19.2 and 20.3 for `8f42828f`.
The acknowledgement p99 was 21.2, 24.2 and 20.7 ms, against 22.9, 18.4 and 20.1.

With the fixes of transactions, compaction and elections:

| Commit | CPU s/GB | Acknowledgement p50, ms | p99, ms | CPU time that the host withheld, s |
|---|---|---|---|---|
| `8f42828f` | 24.1, 20.7, 23.1 | 22.1, 11.1, 14.2 | 51.5, 21.6, 35.8 | 260, 4, 112 |
| `62b126cb` | 23.6, 19.9, 19.6 | 13.8, 10.8, 10.7 | 32.5, 19.7, 20.2 | 337, 2, 8 |

The withheld time explains the differences, and no cost shows in the runs without it.

At `b7d0ff80`, the comparison gave 23.7, 21.0 and 19.9 CPU s/GB, against 23.1, 20.9 and 20.8 for `8f42828f`.
The acknowledgement p99 was 40.2, 22.1 and 20.7 ms, against 56.6, 25.0 and 23.2. The host withheld 129, 74 and 2 s, against 183, 95 and 21. No cost shows.

With all fixes, at `a3194798`, it gave 20.6, 20.1 and 19.7 CPU s/GB, against 20.9, 18.6 and 19.4. The acknowledgement p99 was 21.1, 20.0 and 20.6 ms, against 23.0, 18.9 and 18.9.
The medians are 4% and 1.7 ms higher, and inside the range of `8f42828f`. The host withheld 27, 15 and 2 s, against 56, 7 and 5.
