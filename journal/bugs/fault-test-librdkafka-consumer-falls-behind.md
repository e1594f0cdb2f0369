# The fault test's librdkafka consumer read slower than its producers wrote

**State:** fixed. A defect of the test's binding to librdkafka.
**Test:** `LibrdkafkaConsumerTest.allocatesLittlePerRecord`

**Found by** runs of the profile `aged` on 3 cores. In 2 of 4, the librdkafka group received no record from after the faults within 90 s: `NO_PROGRESS`.

**Cause.** The group had not stopped. Its member with the busiest partitions read 5,000 records in each poll, took up to 12 s for it, and was 12,000 offsets (35 s) behind on one partition before the first fault.
Both Java groups were at the end of the same partitions.

The binding made seven reflective native calls for each record. On 3 cores each runnable thread got 7 to 13 ms of CPU a second (`/proc/PID/task/TID/schedstat`), and so did the JIT compilers.
That sufficed for about 500 records a second, while the member's partitions received about 700. A new run without any rejoin after the faults fell 15,000 offsets behind.

**Fix.** The four functions that each record needs have exact method handles, a fetch event is not asked for an error, and a topic's name is read once in each poll.
The workload, its limits and its checks are unchanged. The load generator's librdkafka consumer shares the binding.

| For each record, from librdkafka's mock cluster | Before | After |
|---|---|---|
| CPU, interpreted | 355 µs | 24 µs |
| CPU, compiled with profiling (tier 3) | 31 µs | 3.5 µs |
| CPU, the first 20,000 with the default compilers | 16 µs | 2.6 µs |
| Allocation | 6,474 bytes | 546 bytes |

With the fix, two runs of `aged` on 3 cores had no violation, and the group kept pace with the Java groups before the faults. It read new records 6 s and 8 s after the faults. Each run had one later rejoin, after which it caught up within about 30 s.
Another run is void, because other programs exhausted the host's memory and every process stopped for 4 minutes.

**Wrong guesses.**

- *The rejoins.* They added to the backlog, and remain. In the failed run they followed drains that moved coordinators to brokers whose JVMs had just started, when the Java groups' commits also took over 5 s.
  librdkafka discards its member id after 6 s without a heartbeat response (`rd_kafka_cgrp_session_timeout_check`). That the time goes to cold code on a starved host is inferred, not measured.
- *The refusal of heartbeats after a quarter of the session timeout (leads-3).* The client logged timeouts, and a refusal is immediate. In a build that logged each heartbeat without evidence of ownership,
  a whole run had one, unconfirmed for 20 ms. A refusal needs 1,500 ms.
- *The recent fence read for a Fetch that has waited.* Every poll was full, so the member was not waiting for fetches.

**Not tried.** `rd_kafka_consume_batch_queue` would save the call that polls, but each message still needs one to destroy it, and the rebalance events would need another path.

**Remaining margin.** On 3 cores the share group with one member needed 42 s (before the fix), 68 s and 10 s of its 90 s after the faults.
