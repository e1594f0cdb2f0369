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
