# guards-0: a space in a group config ended every broker

**Found by** the independent test of the guards. After `consumer.session.timeout.ms="60000 "` was accepted, every broker exited, also at each restart.

**Cause.** Kafka's validation trims a value, and its coordinator does not. Any exception in `GroupMetadataPublisher` ends the process.

**Fix.** The publisher trims the stored values, which also repairs an existing cluster. If a group's settings still fail, it logs that and
continues. They are only timeouts and assignment options, so no data depends on them.

**Test.** `GroupCoordinatorTest.survivesStoredGroupSettingsThatKafkaCannotParse`.
