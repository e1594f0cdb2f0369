# record-4: one slow clock expired new records

**Found by** the independent test of the clients' record.

**Symptom.** The leader's clock was 8 days behind while one broker ran. Its `LogAppendTime` records and a committed offset were
deleted 41 s after their writes.

The cause, the fix, its cost and the tests are those of [coordinators-3](coordinators-3-one-clock-behind-expired-new-data.md).
