# Finding brokers that run but fail their clients

## Problem

The controller knew only heartbeats. In a test on 14 machines, a broker whose packets to clients were dropped kept its
partitions for the whole 60 s, and one that could not reach its peers stopped all transactions for 61 s. A broker with 15% loss
was fenced after 30 s and had 344 partitions again 5 s later. Two brokers on a volume service at 40 IOPS were evacuated and
refilled about three times in 44 s.

## What to measure

| Option | Outcome |
|---|---|
| Request latency in the broker | Used for volumes and congestion. It cannot show a cut from clients, since the response is written to the socket in time |
| The controller connects to each Kafka port | Not built: the controller is not on the clients' network path |
| `TCP_INFO` of the client connections | Chosen. It costs one system call per sampled connection on a separate thread. A consumer that stops reading causes no retransmission, so it does not count |
| The existing ping between brokers | Rejected: the log's thread answers it, so an overloaded broker would look cut off |
| An echo on the RPC thread, to the next three brokers by id | Chosen. It needs 3 connections per broker, where all pairs would need 119 in a fleet of 120. It cannot see a cut between one pair |
| A timer around each volume write | Not built. The fastest Produce request of a second gives the same signal from an existing histogram: a pause raises the mean but not the minimum |

## What to compare it with

A fixed threshold would evacuate the whole fleet in an overload, so every rule needs other brokers that do better. The median
of the fleet was the first idea, and it fails in three ways:

- One bad broker of three is on four of the six paths between brokers. The baseline is the lower quartile instead.
- A client host that loses power stalls its connections to every broker, and may have used only one. Times are compared per host.
- While a fleet grows, the old brokers are slow because they have all the load. Latencies are compared only with brokers that
  have at least 70% of the suspect's load.

A paused broker looks unreachable to its peers, and the last survivor sees only unreachable peers. A peer fault therefore needs
slow paths in both directions.

## What to do

| Option | Outcome |
|---|---|
| Drain the broker | Rejected for network faults: a handoff, and every read of its sealed tails, needs the network that is broken |
| Fence it | That was the behavior with packet loss. It registers again and is refilled |
| Fence it, and store a weight of 0 that outlives its registration and an election | Chosen. Without a WAL it is no target of any planner, and it fails its health check |

An evacuated broker has no clients, so it shows no client symptom, and a client that cannot complete a handshake leaves no TCP
statistics. Without a further rule, the refill would run to 100% on a broker that nobody can reach. The load estimates follow
their partitions, so the controller knows that traffic should arrive, and treats its absence for 6 s as the symptom.

## Results

Each row is one run on a local cluster, on a machine that other jobs shared. Its kernel has no `netem`, so loss and delay ran only
in the simulated fleet.

| Fault | Result |
|---|---|
| One of three brokers cannot send to the clients | It owned no partition after 4.4 s |
| It cannot send to the other brokers | 3.3 s |
| One of two volume services is limited to 100 IOPS | Both WALs on it were retired about 6 s after the traffic began, and both new ones were on the other service |
| Four brokers share one core, and accept under half of the offered load for 130 s | No move |
| All volumes stall for 60 s | Three of five WALs were replaced when the stall ended, which took 0.5 s |

## An overload that the simulation missed

Four brokers whose volumes were limited to 2 MB/s got 14 MB/s. The comparisons selected nobody, but writes waited for more than
`wal.stall.timeout.ms`, so the brokers themselves asked to retire their WALs. The limit of three at a time did not help, since
each replacement finished quickly. They replaced 20 WALs in 30 s, and the accepted rate fell below 1 MB/s. The simulated brokers
had not modeled that request.

| Option | Outcome |
|---|---|
| The state machine refuses a second retirement by a degraded broker | Not built: the loop continues at the pace of the refill, and one broker has most of the load meanwhile |
| The leader refuses the requests while over two thirds of the brokers are slow | Chosen. The same load caused no replacement in 95 s. A WAL that completes nothing while others do is still replaced |

## Speed

The first idea was to take `traffic / CPU utilization` as a broker's capacity. Fixed costs make a lightly loaded broker look
slow, which looked like a feedback loop that would empty it. It is not: with shares in proportion to that ratio, the only fixed
point has equal utilization. The estimate is used from a mean utilization of 30%.

The simulated test then found an older fault. A new controller leader planned at once, before it knew any load, and so evened
out the partition counts that its predecessor had made uneven on purpose. It now measures for 10 s first.

## Repeating the faults on real processes

`failover-bench` now injects each fault on one node or on all. A TUN device in the test's own process supplies loss and delay, so it needs
neither `netem` nor a package. The simulated fleet had passed all its tests, and these runs still found the following faults.
docs/internals/degraded-brokers.md has the figures. Its series on one node predate the last four rows.

| Finding | Change | Result |
|---|---|---|
| Under CPU overload, three healthy WALs were retired in 80 s. A volume write takes several iterations of a busy event loop, while the process uses half of its cores | Brokers report the delay of an empty task. A latency below 30 times that is not the volume's | None in 30 minutes at 2.3 times the accepted load |
| A cut from clients took 4.5 and 5.1 s | Retransmission timeouts count for the report's whole window, so two reports confirm them | At most 3.6 s in ten runs |
| A lossy broker's report arrived late but described the time before the fault. Its WAL was retired, the handoff needed the lossy link, and the run took 5.3 s | A stall or an overdue report counts as a slow outgoing path | At most 4.2 s in ten runs |
| A stall of all volumes replaced three WALs | The leader waited 400 ms for other stall reports | None |
| After a cut of all brokers from their clients, TCP's backoff made one look unreachable | No such comparison for as long as the cut lasted, up to 30 s | None in three runs, after one in two |
| With all volumes at 40 IOPS, one WAL was still retired, and its handoff to slow targets paused writes for 21 s | The leader waits for fast reports from a third of the others, or for 1.5 s. A single stall costs that much more | None in five runs, and a pause of 4.2 s |
| With loss on all links, every probe exceeded its 300 ms, so one late heartbeat fenced a broker | The standby probes a responsive broker at the same time | All four WALs were still lost, now as stalls |
| In that case, stall reports arrive seconds apart | No comparison while most brokers report late or have slow peers | None in three runs |

A cut between brokers ended in 4 s, but transactions took 5.5 s, because calls in flight waited for their timeout. They now fail at the fence.

Equal CPU utilization gave a broker with two cores three times the partitions of one with a single core, not twice. Fixed costs are
the likely cause; the utilizations were not recorded.
