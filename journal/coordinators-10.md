# coordinators-10: a re-created topic inherited an offset that had a retention time

**Found by** the independent test of the coordinators. A group committed with OffsetCommit 2 and a retention time, as Sarama does.
The topic was re-created during a takeover, and the group skipped its first 1,000 records.

**Cause.** Kafka stores such a commit in value version 1, which has no topic id and therefore matches any topic of that name.

**Fix.** `RetainingOffsetManager.commitOffset` always stores version 4. Ignoring the retention time, as the report suggested, would expire
a client's 30 days after 7, so a longer one postpones the commit's timestamp. A shorter one is ignored, which agrees with promise G3.

**What remains.** An offset that the previous release stored in version 1 has no id until its next commit. A topic that is re-created
while no shard is loaded inherits it. If that precedes the first load by this release, no stored data can tell the offset's topic.

**Failed attempt.** After each load, the shard stored each such offset again with its topic's present id. The test passed, but the change caused
[inheritance-1](inheritance-1.md) and [inheritance-2](inheritance-2.md), which are worse, and left [inheritance-3](inheritance-3.md). It was undone.
A rewrite in batches after `finish-upgrade` would avoid both, and was not tried.

**Tests.** `CorrectedShardTest.hidesAnOffsetWithARequestedRetentionFromARecreatedTopic` and `keepsAnOffsetForItsRequestedRetention`.
`hidesAnOffsetWithoutTopicIdFromATopicThatWasRecreatedDuringAMove` shows what remains, and is expected to fail.
