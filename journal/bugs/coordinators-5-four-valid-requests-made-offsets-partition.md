# coordinators-5: four valid requests made an offsets partition unloadable

**Found by** the independent test of the coordinators. After a KIP-848 member had left, a classic member rejoined with an expired id,
which hid the group's offsets. A streams member then joined, and no broker could load the partition again.

**Cause.** Kafka 4.4.0 converts the empty group in memory before it checks the member id, and drops the tombstones when it refuses the
request. The partition then had records of two group types, on which the replay throws, and any exception failed the whole load.

**Fix.** The loader first, for partitions that are already in this state: `GroupRecordReplay` replaces the group when its records change
their type, so the latest type and all offsets load. Skipping only the failing records, as the review advised, would have kept the obsolete type
and locked the streams application out. Any other membership record that fails is skipped and logged at each load. An offset that
fails still fails the load, because its absence would be a wrong answer. Then admission: `CorrectedShard.classicGroupJoin` answers
`UNKNOWN_MEMBER_ID` before the conversion.

The obsolete records stay stored. After the group's deletion, they load once more as a group without offsets, which then expires.

**Tests.** `OffsetsLogTest.loadsTheLatestTypeOfAGroupThatWasConvertedWithoutTombstones`, `skipsAMembershipRecordThatFailsButNoOffset`
and `CorrectedShardTest.keepsOffsetsVisibleAfterAnExpiredClassicMemberRejoins`.
