# Does a power loss of all nodes lose anything?

**Question,** written before the runs. On one machine, a power loss can only be imitated by killing the processes, which keeps their unsynced writes.
Is every acknowledged record kept if all nodes lose those writes, and one of three volume services returns with an empty or old disk?

Commit `49675b30` ran on 11 virtual machines: three controllers, three volume services without emulation, one object service, three brokers and one for the clients.
Each run was `tidelog bench --client java --shape fleet --rate 15 --warmup 10 --duration 50`. About 30 s into it, all ten servers lost their processes and
every unsynced write at once, and were then started again. An old disk was a copy from before that run. The four runs used one cluster in turn.

| Volume service that returned | Acknowledged, and delivered to each of three groups | Longest write pause, with the restart | Verification |
|---|---|---|---|
| 0, empty | 874,667 | 16.4 s | Passed |
| 1, old | 876,355 | 15.9 s | Passed |
| 2, empty | 877,580 | 21.6 s | Passed |
| 0, old | 877,811 | 17.9 s | Passed |

No operator acted. Afterwards, two services warned that their disks of 8 GiB were nearly full, with WALs of 1 GiB. The disks were virtual, so no physical write cache was lost.
