# One broker of the cost estimate

These runs precede the [last fixes of the slowest requests](../decisions/slowest-requests.md), and were not repeated.

| | Peak | Trough |
|---|---|---|
| Brokers, with 4 vCPUs and 8 GiB | 60 | 30 |
| Load of each | 50 MB/s in 667 partitions | 33 MB/s in 1,333 partitions |
| Volume of each | io2 of 4 GiB and 1,250 IOPS | The same |
| Acknowledgement p99, ms (limit 20) | 22.4, 21.8, 14.7, 15.5, 21.1 | 18.9, 38.7, 18.4 |
| End-to-end p99, ms (limit 40) | 37.6, 37.1, 27.9, 28.7, 35.6 | 33.0, 55.8, 32.4 |
| Cores used | 0.5 to 0.8 | 0.6 to 0.8 |

The latencies are those of **one broker with exactly these cores, memory and IOPS**, in successive runs of
`tidelog bench --client light --payload json --rate R --partitions P` against the stand-in services, on the
[guest with 8 vCPUs](../../docs/reference/history-figures.md#method). **Half of the runs miss a limit.** The host withheld a quarter of a core in
the first two peak runs and 0.6 cores in the second trough run, but none in the last peak run.
**The fleet and its bill are extrapolated from that broker**, and hold for the
`fleet` shape; [other shapes](../../docs/reference/benchmarks.md) need more CPU.
