# coordinators-4: a committed transaction lost its offset of a re-created topic

**Found by** the independent test of the coordinators. A topic was deleted and created again while its group's coordinator
changed. A transaction then committed a record and offset 7, and the group had no offset.

**Cause.** The cleanup of the deleted topic runs up to 2 s after a load. Its tombstone names the group, topic and partition but no
topic id, and cancels every pending offset of that key. The reverse also held: a pending offset of the deleted topic caused a
tombstone that removed the new topic's committed one. Neither needs a move, since requests see a new topic before the coordinator does.

**Fix.** `RetainingOffsetManager.onTopicsDeleted` writes no tombstone for a key that has a pending offset. A remaining offset of the
deleted topic is harmless, because OffsetFetch compares topic ids; its expiry or the next load removes it.

Rejected: waiting for the tombstones in the load deadlocks, since they need that shard's event thread. Refusing commits until they are
written needs state in three threads, and stops commits while the WAL is full.

**Where the corrections live.** Kafka 4.4.1 was not released, and it would fix only coordinators-5. A check outside the coordinator's
event races with other events, so `CorrectedShard` extends Kafka's state machine. Its constructors are package-private, so its classes
are in Kafka's package, and an upgrade of Kafka must compare `CoordinatorFactory` and `CorrectedShardBuilder` with Kafka's builders.

**Tests.** `CorrectedShardTest.keepsAPendingOffsetOfARecreatedTopic` and `keepsACommittedOffsetBesideAPendingOneOfTheDeletedTopic`.
