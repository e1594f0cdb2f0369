# replay-2: `fetch.min.bytes` of 1 MiB made a replay four times slower

**Found by** the independent check of the fix of [history-19](history-19-fetch-cold-records-returned-before-min.md), which caused it.

**Cause.** Each Fetch discarded one batch that did not fit. The next Fetch repeated that read, and so counted as a new reader without read-ahead.

**Fix.** `ReadAhead` also recognizes a sequential reader that repeats its last read.

**Test.** `ColdReadTest.keepsReadingAheadWhenEachReadIsRepeated`.
