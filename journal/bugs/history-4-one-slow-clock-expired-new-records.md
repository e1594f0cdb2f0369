# history-4: one slow clock expired new records

**Found by** the independent test of the history.

**Symptom.** The controller's clock was 3 days behind while one of two brokers was down. `LogAppendTime` records with a day of
retention were deleted after 36 s.

The cause, the fix, its cost and the tests are those of [coordinators-3](coordinators-3-one-clock-behind-expired-new-data.md).
