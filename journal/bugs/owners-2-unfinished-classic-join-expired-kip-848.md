# owners-2: an unfinished classic join expired a KIP-848 group's offsets

**Found by** the independent check of the fix of [coordinators-9](coordinators-9-kip-848-group-lost-quiet-partition.md). Just after the last member had left, a classic client got
`MEMBER_ID_REQUIRED` and ended. An old commit was gone after 15 s instead of 60 s.

**Cause.** That join converts the group to a classic one without a protocol type, whose offsets Kafka expires by their commit time.

**Fix.** `EmptyGroupTimes` also takes the time of such a group's record.

**Test.** `CorrectedShardTest.countsTheRetentionFromAConversionByAnUnfinishedClassicJoin`.
