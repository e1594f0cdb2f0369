# recovery-3: a move reset a consumer that had started after a lost range

**Found by** the independent test of recovery. A `read_committed` librdkafka consumer that started during a transaction
skipped 1,000 records.

**Cause and fix.** The last stable offset came with leader epoch 0, which was the lost one. See [core-1](core-1-consumer-re-created-topic-skipped-records.md).

**Test.** `AbandonWalTest.reportsNoLostEpochWithALaterLastStableOffset`.
