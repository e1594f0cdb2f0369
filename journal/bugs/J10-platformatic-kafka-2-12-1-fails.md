# J10: @platformatic/kafka 2.12.1 fails after a move

**State:** fixed.
**Test:** `StaleMetadataTest.platformaticProducerFollowsTheMoveOfOnePartition`, `HomeBrokerTest`

With a [home](../decisions/home-brokers.md), all partitions have one leader. The preferred read replica is deleted. The rest of this page describes 0.3.0.

**Found by** the runs of other clients against 0.1.0. One move destroyed the consumer's stream, and a `send()` to several partitions failed or hung.

**Cause.** After `NOT_LEADER_OR_FOLLOWER`, the client repeats the whole request at one broker. That fails each time once its partitions have different leaders.

**Fix, for the consumer in moves and drains.** It gets no error for the moved partition, but a preferred read replica that does not exist.
`#updatePreferredReadReplicas` then clears the metadata, and the stream groups its partitions again. The client is recognized by Fetch 16 or later
on a connection without ApiVersions, whose last fetched epoch equals the leader epoch, and which sets that epoch or repeats a topic.

**What remains in 2.12.1.** Version 2.20.0 regroups its retries, and passed the matrix (`findings/matrix`) with idempotence. Without it, one of 4,400 calls failed, which was not examined.

- `#performSingleDestinationSend` sends the same messages to the leader of the first one in every attempt, and succeeds only if one response acknowledges all.
  Only forwarding between brokers could do that. Without idempotence, each attempt stores the other partitions' records again.
- After a kill, `#fetch` repeats its request for the dead broker, and throws "Cannot find broker with node id" if the partitions have several new leaders.
  No broker gets that Fetch. Listing the dead id with a live address was not tried, because the client's Admin would then list that broker's groups twice.
- By reading, a consumer is not recognized while it has received no record and has only one partition of each topic on the broker.

**Cost.** A direct call of `consumer.fetch()` that has this form gets an empty result from a former leader instead of an error.

**Tests.** `StaleMetadataTest.platformaticConsumerFollowsTheMoveOfOnePartition` fails without the fix. `platformaticProducerFollowsTheMoveOfOnePartition` is expected to fail.
