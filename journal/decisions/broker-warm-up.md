# Warming up a new broker

## Problem

One broker carried 50 MB/s of the *fleet* shape from light clients, and a second one joined, on a virtual machine with 8 cores. The
acknowledgement p99 was over 250 ms for two seconds, and 761 ms at worst. Even at 2 MB/s, a third broker paused writes for 350 to 500 ms.

## Options

| Option | Result |
|---|---|
| Train the startup cache on traffic and a move | At 2 MB/s, write pauses of 300 and 350 ms, and consume pauses of 670 and 780 ms instead of 620 to 1,290 ms. At 50 MB/s, still 667 ms: the interpreter is the limit there, not class loading. Kept |
| Raise the broker's load in steps over 20 s | Not built. The last of 90 new brokers gets its volume after 35 s, and the fleet should be balanced at 40 s |
| Synthetic traffic on the broker's real WAL | Not built, for the same reason: the idle time is before the WAL exists |
| Two scratch brokers in the same process, with the real state machine, and a volume and an object store in memory | Chosen. In one run, 350 ms in the second of the move and 16 to 43 ms afterwards, where the first broker had had 21 to 64 ms |

The machine's own p99 was above 20 ms in that run, so it does not show that a new broker meets 20 ms. The remaining 350 ms were not
profiled. They include the move itself and the clients' new connections.

## What failed

The first version found a free RPC port by binding and closing a socket. The kernel gave that port to the next listener, so 19 of 36
warm-ups failed, although the unit test passed. The scratch brokers now bind port 0 and register the result.
