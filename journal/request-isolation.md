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
