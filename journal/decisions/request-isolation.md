# Isolating requests from each other

## Problem

One thread parsed and answered every API except Produce and Fetch, from an unbounded queue. A review stopped it with a
39-byte pattern, kept it busy for over 124 s with 8,192 names of equal hash code, and exhausted the heap with OffsetFetch
and JoinGroup. Requests were also parsed before authentication. Each earlier fix had been a limit for one API.

## Options

| Option | Result |
|---|---|
| More limits for single APIs | Not enough. After the known cases were fixed, the first 212 fuzzed requests found three more |
| A plain thread pool, as in Kafka | Not built. A client with as many connections as threads blocks it, and it bounds no memory |
| A queue for each tenant | Not enough by reasoning: without authentication, all clients of one host are one tenant |
| A queue for each tenant in each class of work, with memory shares | Chosen |

Responses are encoded only once memory is available, because a request of 20 KB can ask for 20 MB. JoinGroup has classes
of its own: its requests wait for each other, so a share that they used together with heartbeats would deadlock a group.

## What each change gained

The times are the longest wait of a second client, on a machine with a load average above its 32 cores and with the
optimizing compiler off. Only the ratios mean anything.

| Change | Before | After |
|---|---|---|
| Large responses go to a network thread one at a time (1,000 full Metadata responses of 40,000 partitions). The test's readers became a separate user in the same step | 631 and 882 ms | 67 and 105 ms |
| A fast digest of each user's last accepted PLAIN password (logins a second from one address, with the cluster's start) | 61 | 596 |

DescribeTransactions for 250,000 ids put 250,000 tasks on the log's thread, and delayed another client's commit by 3 s.
Time slices on that thread protected Produce but not the coordinators, whose tasks share the queue. Requests now submit
their items in batches.

## Kafka's keyed collections

They use linear probing, and growth removes each element, which rescans its run of occupied slots. Equal hash codes are
only the obvious case: codes that are equal modulo the capacity cost the same, and consecutive partition indexes cost
quadratic time. `KeyCollisionLimit` therefore computes the probes from the hash codes instead of counting repetitions.

The parser's limit of 250 ms refused a valid CreateTopics with 10,000 assignments. A higher limit was rejected, because the
time is checked between fields and one growth step can take eight times as long as all before it. That API has its own
parser, which sizes the collections first.

## Wrong guesses

- Dropping every queued request of a closed connection looked safe. It would drop a commit or LeaveGroup that a client
  sends just before it disconnects, so small requests still run.
- Full Metadata responses share one buffer, so they first bypassed the queue for large responses. They cost no memory, but
  each is still a copy of 1 MB into a socket.
- The faster CreateTopics parser removed a protection. The authorizer duplicated a denied request, which grew the same
  collections in cubic time. One of 10,522 requests in a 30-minute run of the fuzzer stalled a thread that way.

## Costly Produce and Fetch requests

The first 30-minute run of the fuzzer delayed the second client by more than 100 ms in over 300 of 12,083 requests, and once by
873 ms. The guess was collector pauses. The collector's log showed no allocation stall, and a profile of the periods in which a
network thread was busy without a gap showed other causes. All figures are from a virtual machine with 8 cores, with the
optimizing compiler off.

| Cause | Delay | Change |
|---|---|---|
| The JDK zeroes each new direct buffer in one call. Its page faults took up to 10 ms per MB, and a safepoint waits for it | 60 to 300 ms, in almost every case of six 15 MB requests | Large requests and responses reserve addresses, are not zeroed and grow in place |
| Parsing and answering 65,536 partitions | 140 to 320 ms | The isolation loop |
| Hashing, copying and authorizing topic names of 32 KB | Up to 873 ms | A limit on their total size, and one decision for each topic |
| DeleteGroups kept 16 operations in each of 50 shards, and a commit waited behind them at each of its steps | 70 to 150 ms, for seconds | About 32 operations for the whole request |
| 65,536 appends in one task of the log's thread | 70 to 120 ms | Slices of 4,096, each after the commit of the previous one |

The first four were measured only together: of 1,095 requests, two then exceeded 60 ms, against 77 before.

| Option for costly requests | Result |
|---|---|
| A lower limit on partitions | Rejected by calculation. A Java producer fits 15,000 into 1 MB, and six such requests still take 80 ms |
| Parsing and encoding on workers | Not built. Fetch sessions and authorization caches belong to the loop, and receiving and TLS would stay there |
| Moving the connection to a loop of its own | Chosen. Connections could already move, and this covers every step. Clients that send costly requests share one thread |

The next 30-minute run had three of 13,112 requests above 100 ms, and one stalled thread. One delay of 1,050 ms was a new
defect: the group coordinator began to wait for WAL space one task after its append had failed, and missed the event.
The stalled thread was hashing a name of 32 KB for each of thousands of unknown quota keys that a request removed.

With those fixed and the slices, a 30-minute run passed: the longest of 10,732 delays was 92 ms. The broker's log has one safepoint
that took 181 ms to reach. The test did not report it, and its cause is unknown.

## Load that is not one request

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| 4,000 consumers of 1 MB stop reading | The kernel copied up to 4 MB into each socket | `TCP_NOTSENT_LOWAT`, from the loop's connection count | 43, 84 and 180 ms | 40, 46 and 64 ms |
| 600 consumers of 7 MB | The same | The same | 117, 122 and 128 ms | 17, 18 and 19 ms |
| 1,000 full Metadata responses, p99 of four rounds | The next response's task arrived before the loop's queue was empty, so it did not poll its sockets | A timer releases the next response | 53, 154, 206 and 45 ms | 56, 23, 9 and 5 ms |
| 32 connections saturate the volume, single runs | Up to 32 MB were unconfirmed, and a small request then waited for its turn | Large requests keep 8 MiB unconfirmed | p50 90 and p99 177 ms, at 452 MB/s | 20 and 161 ms, at 414 MB/s |
| 15,000 idle connections, on a shared machine | The balancer moved connections without cost, and took the CPU time of those moves for load | Idle connections stay | 120, 168 and 288 ms | 10, 15 and 18 ms |

A later Metadata run had a p99 of 32 to 51 ms, but also 44 ms without any Metadata request.

A fixed small limit on unsent bytes was rejected, because it would add wake-ups to every ordinary Fetch response.
