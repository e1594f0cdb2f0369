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
costs traffic and the other can cost records. Java also merges the nodes of a Fetch response's leader hints into its metadata, so those have no racks either.

**Cost.** The classic assignors of these clients prefer no zone any more. They did so in 0.3.0, at the price of a rebalance after each move between zones.
