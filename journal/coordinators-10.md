# coordinators-10: a re-created topic inherited an offset that had a retention time

**Found by** the independent test of the coordinators. A group committed with OffsetCommit 2 and a retention time, as Sarama does.
The topic was re-created during a takeover, and the group skipped its first 1,000 records.

**Cause.** Kafka stores such a commit in value version 1, which has no topic id and therefore matches any topic of that name.

**Fix.** `RetainingOffsetManager.commitOffset` always stores version 4. Ignoring the retention time, as the report suggested, would expire
a client's 30 days after 7, so a longer one postpones the commit's timestamp. A shorter one is ignored, which agrees with promise G3.

**Fix, for the offsets of the previous release.** Those in version 1 had no id until their next commit, so a topic that was re-created
while no shard was loaded inherited them. A shard now stores each of them again with its topic's id, directly after the load
(`RetainingOffsetManager.createTopicIdRecords`). The periodic expiry repeats that for the keys that it had to omit.

| Case | Action | Reason |
|---|---|---|
| The topic has the same id in the image of the load and in the broker's view | Stores version 4. A later expiry time postpones the timestamp | The offset precedes the load, so it cannot belong to a successor |
| Neither has the topic | Deletes the offset | The view has every topic that existed before the shard moved |
| They differ | None | The image can lag, and the previous release may have stored the offset for the newer topic |
| The key has a pending offset | None until that transaction ends | Kafka discards a transaction's offset if the key has a later record |

**Cost.** One write for each such offset, once. The previous release reads version 4, so no format changes.

**What remains.** A topic that is both deleted and created again before that write inherits the offset, if no shard was loaded at the deletion.
Before the first load by this release, no fix is possible: the record is the same as that of a valid commit in the new topic, and a topic has no
creation time with which to compare it.

**Tests.** In `CorrectedShardTest`: `hidesAnOffsetWithARequestedRetentionFromARecreatedTopic` and `keepsAnOffsetForItsRequestedRetention` for new
commits; `hidesAnOffsetWithoutTopicIdFromATopicThatWasRecreatedDuringAMove` and the tests after it for those of the previous release.
`hidesAnOffsetWithoutTopicIdFromATopicThatWasRecreatedBeforeTheFirstLoad` shows what remains, and is expected to fail.
