# Getting Java producers away from a frozen broker

## Problem

A frozen broker's partitions had new owners after 1.4 s, and librdkafka resumed at once. Java producers were told to
rebootstrap, which had released them in 0.25 to 0.58 s against a mock. Against the real cluster, some waited for their
30 s request timeout in five of five runs with six producers.

The benchmark hid this at first. It counted a partition as writable when any producer's batch was acknowledged, so one
stuck producer showed only as an odd 4.9 s. `failover-bench` now also reports the slowest acknowledgement.

## Two causes

The mock had a bootstrap address that never froze. The local cluster shares one port among its brokers with
`SO_REUSEPORT`, and the kernel gives a frozen listener its share of new connections. That was the first guess, and fixing
it changed nothing in the benchmark. The client's debug log showed the other cause: a rebootstrap closes the connections
to the known brokers, but reuses the idle connection of the first bootstrap.

## Options for the shared port

| Option | Outcome |
|---|---|
| A proxy or a Metadata-only listener in the controllers or a service | Rejected: new clients would then depend on a process that produce and fetch do not need |
| Healthy brokers open hundreds of extra listeners | Rejected: 0.3% per connection is 8% per failure with 32 producers |
| A `SO_ATTACH_REUSEPORT_CBPF` program | Rejected: it selects by index, and no process knows the frozen listener's |
| One more listener per healthy broker, bound to the loopback interface | Chosen. It forms its own group, which got 200 of 200 connections |

The last option failed in Java at first. Netty's listeners are dual-stack, Linux appends those to its list, and the
lookup stops at the first group that matches. The listener has to be IPv4. For the same reason a broker that starts
during the freeze may undo the preference on a system without IPv6.

## The idle connection

Brokers close a Java client's connection on the bootstrap port after 1 to 2 s without a request. Closing idle
connections on the advertised port would loop, because each disconnect makes the client refresh its metadata on a new
one. Other clients are left alone, since librdkafka reports every disconnect to the application.

With both changes, the slowest acknowledgement in five runs was 1.37 to 1.67 s, down from the whole length of the freeze.

## Cut off instead of frozen

`failover-bench cut-off` gives the broker a network namespace and drops its packets. Its figures equal a freeze's to within
0.3 s for Java producers, as expected: both are detected by missing heartbeats and a probe that times out.

## Why the redirection was not enough

With all brokers in `bootstrap.servers`, producers still waited for the whole freeze, and commits always did. The kernel of a
stopped process completes TCP handshakes, and `NetworkClient` of Kafka 4.4.0 then has three ways to get stuck. These come from
reading its source; only their sum was measured.

- After a rebootstrap, `leastLoadedNode` picks a random bootstrap address. The frozen broker accepts, the connection waits for
  ApiVersions, and `maybeUpdate` opens no other while one is being prepared. Each healthy broker requests a rebootstrap, so the
  client draws once per broker.
- The refresh goes to the connection with the fewest requests in flight, which may be the frozen one. No second Metadata
  request is sent while one is in progress, so no healthy broker is asked.
- A rebootstrap closes only the nodes of the metadata, and the coordinator's connection has another node id.

In each case the client asks no healthy broker anything that could release it. Only the connection's end does.

| Option | Outcome |
|---|---|
| A watchdog that kills its broker once the controller has fenced it | Not built. It needs an RPC client and the cluster's secret, nothing restarts a broker of a local cluster, and a container's first process cannot be killed from inside |
| The broker passes each socket to the watchdog with `SCM_RIGHTS` | Not built. It needs no permission, but every accept and close would involve the watchdog, whose duplicate keeps a closed connection open |
| The watchdog takes the sockets with `pidfd_getfd` once heartbeats on a pipe stop, and resets them | Chosen. A needless reset costs a reconnection, so it need not know of the fence. The costs are 32 MB per broker, and `SYS_PTRACE` in a container |

The table has the seconds of each run of `failover-bench freeze --bootstrap-all`, with 8 producers at 12 MB/s, on a machine with a
load average of 55 to 105. The freeze lasts about 8 s.

| Version | Writable | Slowest acknowledgement | Longest commit pause |
|---|---|---|---|
| No watchdog | 1.61, 1.84 | 7.93, 8.29 | 7.83, 8.15 |
| Watchdog | 2.71, 1.64, 1.63, 1.47 | 3.78, 2.21, 2.36, 2.06 | 2.89, 1.64, 1.74, 1.51 |
| Watchdog, and no redirection if the broker resets connections | 2.96, 2.07, 1.85, 1.68 | 3.54, 2.28, 2.01, 1.80 | 2.78, 2.15, 1.95, 1.72 |

Beside the watchdog, the rebootstraps delayed producers by about 0.5 s. The probe now waits up to 400 ms for a reset. That delays
the redirection only if the host accepts connections and has no running watchdog.

The fault test and the older system tests stop the whole process group. Otherwise a broker that resumes after its fence would
have no connection left on which it could acknowledge wrongly.

A pause of 0.6 s had been reported to delay producers by up to 4.5 s. `failover-bench pause` did not reproduce that: the slowest
acknowledgement of four runs took 0.63 to 0.68 s.

## A host without power

If the whole host is frozen or without power, the three cases above need a component on the network path that ends connections.

| Option | Outcome |
|---|---|
| A firewall rule that answers with a reset | Not built. A client whose request the host has acknowledged sends no further packet |
| HAProxy with `on-marked-down shutdown-sessions` and a check every 300 ms | Measured with `failover-bench cut-off --haproxy`. In ten runs, commits paused for 1.3 to 2.3 s, against the whole rest of the run without it. The median slowest acknowledgement rose from 1.8 to 1.9 s |

The proxy is not a default, because all traffic would pass through it. [Failover](../../docs/internals/failover.md#measurements) has the current figures.
