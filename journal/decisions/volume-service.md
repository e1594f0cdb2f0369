# Volume service

**Problem.** Simulation results count only if the simulated volume behaves like the real one, and the service's CPU
time counts against Tidelog in comparisons with Kafka.

**One implementation.** A separate fake would have duplicated reservations, draining, limits and faults. Instead
`VolumeService` is a state machine over a `VolumeStorage`, which is files in the node and memory in the simulation.
The fake also runs the real client classes. One contract suite covers both.

**The device lock needs help over TCP.** A kernel completes a process's I/O before it releases that process's locks. A
killed broker's write, however, can still be in the network when its successor on the same host has the lock, and
would pass the host-based check. Opening a volume therefore invalidates the host's earlier handle and drains its
admitted writes. That restores what a real host has, and says nothing about epochs.

**How to write.** 500 sequential 28 KiB writes with `O_DSYNC`, on ext4 without a journal in a 32-core VM:

| Mode | First write of a block: p50, CPU | Overwrite: p50, CPU |
|---|---|---|
| Buffered, sparse | 380 µs, 146 µs | 196 µs, 79 µs |
| `O_DIRECT`, sparse (chosen) | 253 µs, 101 µs | 182 µs, 67 µs |
| `O_DIRECT`, preallocated | 278 µs, 108 µs | 176 µs, 65 µs |

Preallocation gains nothing here, and would cost 4 GiB for each spare volume.

**Through RPC,** at 1,000 such writes per second, on a machine shared with other work: p50 0.8 to 0.9 ms, p99 1.1 to
1.8 ms, of which 0.56 ms is the configured latency and transfer time. The service uses 370 to 460 µs of CPU for a first
write and 270 µs for an overwrite; the client's event loop uses about 110 µs, including its own timer. Reads of 16 MiB
reach the 500 MB/s limit. Afterwards no page of the file was in the page cache.

Three quarters of the I/O and event loop threads' time is in the kernel, and the cost is four times that of the
back-to-back loop above. The likely cause is that each write wakes a sleeping thread about six times.

**What failed.** The write pool hands work to its 32 threads in turn, so each starts with a cold cache. A pool that
prefers the most recently used thread changed nothing (263 against 273 µs per overwrite, one run each), and was dropped.

## CPU time per write

**Problem.** At 1,500 writes per second the service used 0.46 cores, or 6 CPU seconds per GB at 75 MB/s. A profile put
79% in the kernel, mostly in context switches and in notifying the virtual disk. A C loop showed that the cost follows
the number of times that a thread sleeps, not the bytes: about 30 µs for a bare sleep, 110 to 150 µs for a sleep and a
synchronous overwrite (3.3 switches), 130 to 210 µs for a first write (4 switches, since the inode is written too).

Three volumes, 500 writes of 52 KiB per second each, a quiet 32-core VM, three alternating runs, µs of service CPU:

| Variant | Overwrite | First write | p99 latency of a first write |
|---|---|---|---|
| One event loop and a write pool | 256, 270, 271 | 306, 315, 309 | 1.4 to 2.1 ms |
| The same at half the rate with 100 KiB writes | | 316, 315, 359 | 1.8 to 3.6 ms |
| A loop per connection, which writes by itself (chosen) | 166, 210, 194 | 241, 264, 265 | 1.2 to 1.3 ms |
| That, and zeroing each MiB before its first write | | 206, 221, 215 | 1.6 to 1.7 ms |

A loop that blocks would serialize a WAL's writes on a slow disk, so writes return to the pool while the last one took
over 1 ms, and for sizes above 256 KiB. Zeroing ahead saves 45 µs but doubles the disk traffic of a ring's first pass
and adds latency that a cloud disk does not have, so it was dropped. Kernel AIO was not built: it would move the two
disk wake-ups to kernel threads, where they cost the same but no longer appear in the process's CPU time.

Four wake-ups remain: the socket, the data write, the cache flush and the 0.5 ms delay. The client's 85 to 110 µs are
its timer, one send and one receive, and did not change. Doubling the size of a write adds about 3%, so the remaining
lever is `wal.commit.interval.us`: 5 CPU seconds per GB at 2 ms, and half of that at 4 ms.

## Zones

Placing volumes by hand in their brokers' network group had lowered the acknowledgement p99 by 4 to 12 times. The client token's number
used to select the node. Within one zone those numbers are not consecutive: with alternating brokers and an even node count, half of the
nodes would stay empty. The manager therefore counts per zone and remembers each token's node. A new leader may create a second volume
for a token, which the audit deletes later. A zone whose nodes are all slow is left, or its brokers would release every new spare.

## Several connections per volume

A prototype sent writes round-robin over four connections, and fence reads over a fifth. Two brokers on one machine, one of each kind,
took the load in turn, with the volume service on another machine.

| MB/s | Connections | Acknowledgement p50, ms | p99, ms |
|---|---|---|---|
| 25 | 1 | 19, 23, 25, 20 | 42, 235, 126, 260 |
| 25 | 5 | 19, 23, 21, 17 | 72, 287, 32, 112 |
| 60 | 1 | 59, 45, 62 | 277, 356, 279 |
| 60 | 5 | 24, 47, 56 | 207, 320, 354 |

One connection carried 60 MB/s, which is nearly twice a broker's target, and five had the lower p99 in only four of seven pairs. That does not
justify them.
