# Start offsets

**Problem.** A consumer at `latest` skips records of a partition without a commit whenever it rejoins (drivers-1, and adapters-1 when a home exits).
No request carries the reset policy.

| Option | Assessment |
|---|---|
| Commit the end offset for every group | Consumers at `earliest` skip the whole partition |
| Commit the member's first Fetch offset | A Fetch names no group. Two groups on one host with one `client.id` would get each other's position |
| Infer the policy from the ListOffsets that follows OffsetFetch | Needs both on one connection, which librdkafka does not use |
| Commit only for empty partitions | Skips nothing under either policy. But a group that never commits replays the partition after each rebalance, `auto.offset.reset=none` no longer fails, and tools see a commit that nobody made |
| A group config | Exact, since the operator knows the policy |

**Choice.** The last two, as `consumer.start.offsets=empty` and `latest`. Neither is safe for every group, so the default is `none`. The cluster-wide setting
can select only `empty`, so that it cannot make a consumer at `earliest` skip records. The other options were rejected without being built.

The coordinator commits inside one event, and only if the group has a subscribed member and neither a committed nor a pending offset. A monitoring tool's
OffsetFetch therefore creates no offset for other topics. The end offsets come from node RPC, because a forwarded request cannot be forwarded again.

## A default

A second attempt looked for a default for clients with a home.

| Option | Result |
|---|---|
| `empty` by default | [Run with KafkaJS](../reports/client-defects-on-kafka.md): it skipped nothing, but a consumer that never commits read all 1,000 records again after its restart, and none on Kafka. It does not cover an idle partition with records |
| Answer a member's repeated ListOffsets with its first result | Not built. It needs a durable, hidden offset. KafkaJS leaves the group when it restarts itself, and then sends the requests of a new process, which must get the latest offset. kafka-go looks offsets up on other connections |
| Commit the fetch positions when a home drains | Not built. KafkaJS and kafka-go fetch on connections that name no group, so a paused consumer at `earliest` could get another group's position and lose the whole partition |
| Hide the home's exit | Not built. kafka-go ends its generation at any disconnect, so the socket would have to outlive the process. KafkaJS skipped nothing in four rolling restarts as it is |

The default stays `none`.
