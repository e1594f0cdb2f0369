# J21: three extreme requests delayed another client by over 100 ms

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** a 30-minute run of `ExtremeRequestFuzzTest`. Each seed was replayed after the ten before it, on a machine with more runnable
threads than cores.

| Seed | Request | First run | Replay |
|---|---|---|---|
| 11 | Six denied OffsetFetch requests of 65,536 topics | 193 ms | 35 ms |
| 3588 | A denied AlterUserScramCredentials request of 15 MB | 139 ms | 18 ms |
| 6180 | Six Produce requests of 2,000 unknown topics | 121 ms | 101 ms; 97 and 129 ms in shorter replays |

**Cause of seed 6180.** Each unknown topic needs an authorization that no cache saves. The requests were just below the isolation loop's
threshold of 4,096 elements, so the log thread made 12,000 of them. A profile showed them as half the time to start the requests.

**Fix.** A Produce request with over 128 unknown topics moves to the isolation loop. The delay was then 14, 14 and 22 ms. A Fetch request
changes its session while it is parsed, so it cannot be restarted there, and only its size decides.

**Open.** The other two delays did not repeat, and their cause is unknown. The 30-minute run was not repeated.

**Test.** `UnknownTopicIsolationTest`.
