# recovery-4: a seek to the beginning skipped the records before a lost range

**Found by** the independent test of recovery. A consumer's prefetch had reached a lost range. Its first seek to the beginning
failed without a record, and its second started after the range, without 1,000 intact records and without an error.

**Cause.** To spare a consumer with `auto.offset.reset=earliest` a replay, the broker answered that connection's lookups of the
earliest offset with the start and then the end of the range. An explicit seek sends the same requests.

**Fix.** The earliest offset is always the true one. A reset crosses the range after its replay, as it did on compacted topics.

**Cost.** A consumer with `earliest` reads the partition's earlier records again, which is what that policy means in Kafka. It starts
again if its connection or the owner changes during the replay. An operator avoids both by resetting the group to the end of the range.

**Tests.** `AbandonWalTest.reportsTheLossToConsumersInsideTheLostRange` expected the redirection, and now expects exactly one
replay and the true earliest offset after an error. It replaces
`LostRangeTrackerTest.redirectsPastTheRangeOnlyAfterAnErrorThatFollowsAReset`, which asserted the wrong answers.
`AbandonWalTest.statesLostOffsetsAndReusesNoneOfThem` expects the replay too.
