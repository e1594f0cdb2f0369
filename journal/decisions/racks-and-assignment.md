# Racks and the assignment of consumers

## A move must not start a rebalance

A classic Java or librdkafka consumer with `client.rack` rejoins when the set of racks of a partition's replicas changes. A partition without a
committed offset then starts at `latest` again (drivers-1). With a replication factor of 1, five properties cannot all hold, so each option gives up one.

| Given up | Design | Result |
|---|---|---|
| Free moves | Each partition has a zone for ever | Rejected. Four brokers in three zones cannot be even, and the drain or loss of a zone's last broker must still cross zones |
| The factor as requested | Add a replica in every zone | Rejected. Tools compare the factor with their configuration. Release 0.3.0 did this where the factor allowed it, which left the default open |
| The leader is a replica | Report replicas that ignore the leader | Rejected. It is a wrong answer for every admin client, and the loss of the reported zone changes the racks anyway |
| No rebalance | Leave it | The bug |
| Racks beside partitions | Omit the brokers' racks from those responses | Chosen. A null rack means unknown, so no answer is wrong, and the set of racks is always empty |

The choice must be the same on all connections of a client from its first request, so it uses only the library and the client id.
librdkafka's `describe_topics()` sends the same bytes as its consumer, and loses the racks too. `describe_cluster()` names no topic, and keeps them.
Java's producers use racks for partitioning, and keep them if their id shows that they are producers. An unknown id counts as a consumer, because that error
costs traffic and the other can cost records. Java also merges the nodes of a Fetch response's leader hints into its metadata, so those had no racks either.
That [stalled consumers during an upgrade](../bugs/upgrade-1-racks-stall-java-consumers.md). Racks are now omitted only from feature level 2, and Java consumers get no hints.

**Cost.** The classic assignors of these clients prefer no zone any more. They did so in 0.3.0, at the price of a rebalance after each move between zones.

## Few brokers for each consumer

Round-robin placement gave each consumer partitions on most brokers, and it sends a Fetch request to each of them.

**Placement.** A range assignor gives a consumer the same fraction of every topic. A partition therefore has a *range position*, its index over the
partition count, and brokers hold intervals of positions. Creation sorts the owners that the round robin chose, so the counts are the same as before.
The planner visits a broker's partitions by position instead of at random, and starts outside the narrowest interval that the broker can keep.
Each topic adds its own offset, or an interval would hold whole topics and a skewed share of the traffic.

| Simulated fleet; 50 topics of 80 partitions, 40 range consumers | Mean brokers for each: only the planner's order | With ranges at creation |
|---|---|---|
| Created on 12 brokers | 6.0 | 1.3 |
| Grown to 36 | 9.8 | 5.2 |
| Shrunk to 12 | 7.7 | 4.4 |
| One broker killed and replaced | 8.2 | 5.0 |

Corrections of rates and takeovers still choose each partition's target by load alone, which explains the rise. Fleets below 8 brokers keep the round robin.
No static placement helps the classic sticky assignors: they deal partitions out in turn, so the result depends on the member count.
Placing by the groups' actual assignments would, but groups disagree, and every rebalance would then cause moves. It was not built.

**The KIP-848 assignor** starts from Kafka's uniform result, which settles balance and mixed subscriptions, and exchanges partitions among members with one subscription.
Strict stickiness cannot be local: a joiner takes a few partitions from every member, and so from every broker.

| 1,200 partitions on 12 brokers; members 21 to 40 join in turn | Brokers for each at the end | Revoked partitions |
|---|---|---|
| The minimum, by calculation | | 830 |
| Lay out all members again once that saves 2 brokers for each | 2.6 | 2,912 |
| First exchange among the scattered members only (chosen) | 1.55 | 1,961 |

It is the default because a group that must opt in gains nothing, and it equals `uniform` unless the gain is clear. An assignment is not recomputed after a move.

On 12 real brokers, range and KIP-848 consumers went from 12 brokers to 1.4, but [Fetch requests fell by only a third](../../docs/guides/scaling.md#consumers-and-brokers).
The likely reason is that each consumer's one broker has new records in nearly every cycle, so the record rate bounds the requests. One run cannot resolve the change in CPU.
