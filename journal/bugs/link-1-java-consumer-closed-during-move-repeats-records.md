# link-1: A Java consumer that closes during a move repeats a few seconds of records

**State:** open.

**Trigger.** In one run of `bench/migration/run.py`, a Java 4.4 consumer with automatic commits closed 0.5 s after the balancer had begun to move
partitions to a restarted broker. After `link rollback`, it read 389 records again on Kafka. Nothing was lost.

**Evidence.** It had read 377 partitions in its last 3.2 s. Only 14 of them were repeated, each from its last periodic commit. They include the busiest,
which the balancer moves first, and their reads ended 0.3 s before the others'. A commit is one atomic batch, and the link's copy had a much lower offset,
so the last commit must have lacked these partitions.

**Cause, inferred.** `SubscriptionState.allConsumed` omits a partition without a valid position, which includes one that awaits validation after a new leader epoch.
The commit itself was compacted before it could be read, and there was no control run on Kafka. A link is not needed for this, and any leader change on Kafka should do the same.

**Avoidance.** Commit the offsets of the processed records explicitly before `close()`. The run's Java consumer now does so. No fix in the broker was tried.
