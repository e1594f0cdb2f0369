# One cycle for each network thread

## Problem

In release 0.3.0 a network thread was a Netty event loop. Each step of a commit was a task or a timer with its own objects, each cycle
scheduled an empty timer, and `Connection` had 765 lines. A study estimated that a plain loop would save 2 s/GB on *fleet* and 5 on *gateway*.
An independent test also saw brokers on a saturated host accept only 40 to 170 connections a second, with 3,615 waiting.

## Profile

One broker, *fleet* at 25 MB/s, light clients, before the change. Shares of the network thread's samples:

| Part | Kernel | User space |
|---|---|---|
| Produce and Fetch sends | 21% | |
| Receives | 3% | |
| Volume writes and replies | 7% | 5% |
| Polls, sleeps and the event loop | 6% | 2% |
| `Connection` | | 1.5% |

The rest was append and Fetch. On *gateway* the kernel had 55%. **The estimate was therefore too high:** all of the loop's and the connection's
user time was 0.6 s/GB on *fleet*. A wake-up costs 47 µs in the kernel alone, a small send 14 µs, and a frame of 125 KB 100 µs.
A quarter of the kernel's time is spent waking the receiver or programming a timer, which a virtual machine makes costly.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who polls? | Own epoll calls through the foreign function API; or Netty's two handlers with our own context | Netty's. They already make one system call for each wait, and its channels need their private buffers. The rest is 0.3% of the thread |
| What replaces tasks? | A fixed list of hooks; or reusable steps | Steps. A WAL's committer comes and goes, and the simulation runs a step as an ordinary task |
| How is a consumer's read deferred? | `epoll_ctl` twice for each response; or an edge trigger | An edge trigger, while Netty has nothing to do on the socket. It also spares the second examination of each ready socket |
| What is a thread's load? | CPU time; or the time outside its polls | The latter. One thread had run for 29 s and waited 100 s for a core, and counted as 22% busy |
| When is load sampled? | A timer; or after each 40 ms of work | After work. An idle broker has no timer, and a saturated thread ends its sample after 75 ms instead of 250 |
| Who accepts? | The log thread, with a higher count for each pass; or a thread of its own | Its own thread, with at most 512 connections that no loop has admitted. Creating hundreds of channels would stall commits |
| Which connections move? | Every nth; or by role | By role. The study measured -6% at 100 MB/s; it was not measured again |
| How is a frame sent? | A new protocol on its own connection; or the RPC without Netty's outbound buffer and allocator | The RPC. A dedicated connection that breaks while idle would end its WAL, for an estimated further 2% of the thread |

## Gain of each change

These are single pairs on a shared machine, side by side on one core each, where two equal runs differ by up to 10%.

| Change | Load | Before | After |
|---|---|---|---|
| The cycle and edge triggers, while Produce and Fetch still used tasks | *gateway*, 10,000 requests/s; ms/s of the thread | 524 | 465 |
| | *fleet*; only the run after the change was profiled | 245 | 269 |
| RPC frames without the pipeline | *fleet*; user time of the RPC client, ms/s, in separate runs | 17 | 11 |

The *gateway* run after the change had one pause of seconds, while tests shared its cores. No later run had one.

[The collector](broker-collector.md) gained more than both. With the rebuilt append and Fetch, one broker used these ms/s on an otherwise idle
machine with 32 AMD EPYC cores, with light clients and random payloads. All runs were verified.

| Load | 0.3.0: network threads; whole broker | Now | Acknowledgement p99, ms | Steal time, cores |
|---|---|---|---|---|
| *fleet*, 25 MB/s, 24 producers | 363; 461 | 253; 351 | 39 → 24 | 3.7 |
| The same with three replicas | | 310; 406 | 26 | 3.3 |
| *gateway*, 16,000 requests/s, two runs | 419, 426; 508, 503 | 371, 360; 460, 449 | 24, 23 → 14, 11 | 0.01 |
| *fanout*, 24,000 requests/s | 1,299; 1,399 | 904; 1,002 | 13 → 11 | 0.01 |

The kernel now has half of the network thread on *fleet*, and about 60% on *gateway* and *fanout*, where each request needs its own receive and send.
With the cycle unchanged, *gateway* would reach 0.7 times 0.3.0 only if the thread's remaining user time fell by two thirds.

## What failed or was rejected

- **Receiving for 32 sockets, parsing all, and sending 32 encoded responses in a row.** Code that follows a system call runs cold, so 5% seemed possible.
  Five pairs gave +4%, 0%, -8% and +1% on *gateway*, and -2% on *fanout*. That does not pay for two more classes with ordering rules.
- **Longer cycles.** On *fleet*, 4, 5, 7 and 9 ms took 270, 253, 241 and 220 ms/s. On *fanout*, 7 ms saved 10%, but the end-to-end p99 rose from 31 to 40 ms.
  A cycle of 4 ms lowered the median acknowledgement by only 0.6 ms. The default stays 5 ms.
- **Fewer wake-ups with three replicas.** They add 150 wake-ups a second, since the third reply usually arrives while the thread acknowledges.
  The two further sends cost three times as much. Neither was changed.
- **A tripling of *gateway*, from 15 to 45 MB/s.** The broker had two cores and was still compiling, so both builds stayed at a p99 of about 170 ms.
  The shorter samples are therefore tested, but their gain is not measured.

## The first failure of a replica

The delay is the handoff to the successor WAL, which runs once and therefore in the interpreter. In one trace with two brokers and 666 partitions,
the broker took 50 ms from the start of the handoff to its commit request, and the answer took 35 ms. Loading and linking classes took 66 ms of the network threads, but spread over
four seconds, and the start-up cache already removes it. Only running handoffs in advance would help, as the [warm-up](broker-warm-up.md) does for a
broker that joins a busy fleet. That was not built. [A later trace](successor-handoff-latency.md) found further causes.
