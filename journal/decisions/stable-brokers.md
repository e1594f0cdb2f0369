# Coordinators and homes on the lowest ids

**Problem.** Each resize moved coordinators. Clients with cached brokers then listed 48 of 100 groups (membership-1), and librdkafka rewound commits
(coordinators-15). Homes need brokers that outlive a resize too, on which all brokers agree, and must not become a bottleneck.

## Where the set is stored

| Option | Assessment |
|---|---|
| Each broker derives it from the registrations | Brokers know neither `autoscale.min.brokers` nor the fleet's load. Kept as the fallback until a leader stores a set |
| A new command and view component | Unavailable before feature level 2 |
| A key-value entry | Chosen. 0.3.0 stores and ignores it. Each change resends the other entries, so unused pins are removed only once a minute |

## New homes for new clients only

Plain rendezvous hashing moves 1/n of the connected clients with each added home, and moves them back when a restarted home returns.
Stickiness at the home was rejected by reading: kafka-go and Sarama ask other brokers for metadata, and would alternate between two answers.

Clients therefore hash to 16,384 slots. Homes report their slots in heartbeats, and the leader pins those that a change would move. A client that
connects in the second before a change can still move once. Pins alone would never spread a fleet whose existing clients grow, so an overloaded home
loses its pins. In `HomePlannerTest`, 1,000 clients with 500 MB/s on three homes spread over 30 brokers, with at most 50 on one, and then none moves.
The thresholds of 0.5 and 1.5 are estimates, not measurements. Real clients follow only at their next metadata refresh, because closing their
connections would cause the failures that homes prevent.

## Coordinators

- **The balancer no longer counts internal partitions.** Three brokers with 33 each would otherwise get few user partitions in a small cluster.
- **The state limits apply to each broker,** so concentration lowers the cluster's limit. The set grows at 2/3 of it, and the autoscaler keeps those brokers.
- **Wrong guess:** that the lowest ids suffice for membership-1. Its script grows from one broker to three, within the minimum, and still listed 52 of 100 groups.
  A new broker now waits 11 minutes, above Sarama's refresh interval. That time was only in the leader's memory, so an election ended the wait early, until an entry listed the known brokers.
