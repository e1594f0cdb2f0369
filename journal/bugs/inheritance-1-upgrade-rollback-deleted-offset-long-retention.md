# inheritance-1: an upgrade and a rollback deleted an offset with a long retention time

**Found by** the independent check of the first attempt at [coordinators-10](coordinators-10-re-created-topic-inherited-offset-retention.md). After a rollback, an offset with a retention time of 30 days
expired `offsets.retention.minutes` after its group became empty.

**Cause.** Kafka's value version 1 has an expiry time and no topic id, and version 4 the reverse. Both that attempt's rewrite and each new commit
stored version 4 with a later commit timestamp, which the previous release ignores for an empty classic group.

**Fix.** Such an offset keeps version 1, and `TopicIdRecordSerde` appends the topic id to the value. Kafka's decoder ignores those bytes, so the previous release reads
the expiry time that it would have stored itself. Kafka deletes such an offset at that time even if its classic group has only just become empty,
so `cleanupExpiredOffsets` now checks that too, as promise G3 requires.

**Cost.** A commit whose retention time exceeds the cluster's takes 2 more stored bytes, and the heap that it took in the previous release.

**Tests.** `CorrectedShardTest.keepsARequestedRetentionAfterARollback` and `keepsAnOffsetBeyondItsRequestedRetentionAfterTheLastClassicMemberLeaves`.
`rollback_expires_offset.py` and `rollback_expires_new_commit.py` in `findings/inheritance` need `8f42828f` as `OLD_LAUNCHER`.
