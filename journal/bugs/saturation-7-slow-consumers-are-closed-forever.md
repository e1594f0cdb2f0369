# saturation-7: Slow consumers are closed forever

**State:** fixed.
**Test:** `UnsentResponseTest.closesOnlyTheTransfersWithoutProgress`

**Found by** a tester of `d57fd0fe`. 1,200 consumers that read batches of 900 KB at 100 KB/s received under 2.4 KB/s each, with 8,218 closes in 36 s.

**Cause.** While the response memory was full, every transfer was closed after 3 s, and its retry got the same batch at once.

**Fix.** Large batches wait for memory. A transfer is closed only without progress for 3 s, or if it took the memory that is kept for fast clients.

**Limit.** The budget holds about 270 such batches, so more consumers share the rate of that many.

**Script.** `saturation/slow-replay-makes-no-progress.py` of the bug reports: held in 3 of 3 runs on 8 cores, with 26 to 29 KB/s for each consumer, and at most 11 closes.
