# coordinators-10: a re-created topic inherited an offset that had a retention time

**Found by** the independent test of the coordinators. A group committed with OffsetCommit 2 and a retention time, as Sarama does.
The topic was re-created during a takeover, and the group skipped its first 1,000 records.

**Cause.** Kafka stores such a commit in value version 1, which has no topic id and therefore matches any topic of that name.

**Fix.** `RetainingOffsetManager.commitOffset` always stores version 4. Ignoring the retention time, as the report suggested, would expire
a client's 30 days after 7, so a longer one postpones the commit's timestamp. A shorter one is ignored, which agrees with promise G3.

**What remains.** An offset that the previous release stored in version 1 has no id until its next commit, and no code can tell its topic.

**Tests.** `CorrectedShardTest.hidesAnOffsetWithARequestedRetentionFromARecreatedTopic` and `keepsAnOffsetForItsRequestedRetention`.
