# What the fixes cost on the data path

The fleet benchmark of `docs/benchmarks.md` ran with `--warmup 45 --duration 25`, alternately on both commits, on an otherwise idle guest
with 32 AMD EPYC vCPUs. Every run passed verification.

| Commit | CPU s/GB | Acknowledgement p50, ms | p99, ms |
|---|---|---|---|
| `8f42828f` | 23.9, 19.9, 18.9 | 28.2, 10.8, 10.6 | 73.7, 111.6, 18.9 |
| `46ee44e2` | 20.0, 18.3, 20.3 | 10.7, 10.2, 10.4 | 97.8, 18.7, 19.1 |

The host withheld CPU time in the first three runs. No cost shows within this spread. Compressed or large requests, and the latency
of controller decisions, were not measured.
