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

## What remains

A Java consumer's connection to a frozen coordinator is not closed by anything that another broker can say, so its
commits wait for the request timeout. It keeps fetching meanwhile.
