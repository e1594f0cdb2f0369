# saturation-6: Slow lagging consumers delay tail consumers

**State:** open. Partly fixed.
**Test:** `UnsentResponseTest.limitsAResponseToWhatItsClientReadsIn100MsOnceHalfIsUsed`, `UnsentResponseTest.admitsFastClientsWhileOthersWaitForMemory`
**Expected-to-fail test:** `UnsentResponseTest.keepsMemoryForAMeasuredClientWhileNewClientsFillTheBudget`

**Found by** a tester of `d57fd0fe`. Beside 300 consumers that read 1 MB/s each, tail consumers fell to 7 of 100 MB/s.

**Cause.** 32 unsent responses of 8 MiB filled the response memory, and every response was then limited to 16 KiB.

**Fix.** Each connection has [a window](../decisions/direct-memory-plan.md#unsent-responses) that follows its own reading rate.

**Script.** `saturation/slow-consumers-delay-tail.py` of the bug reports: held in 2 of 2 runs on 8 cores, with a lag of at most 0.8 s.

**What remains.** A later tester saw lags of 3.2 and 4.0 s for about 9 s, as the slow consumers start. The whole budget is then in use, so every response is limited to 16 KiB again.
The likely cause is that the socket's buffers accept a new connection's first responses at once, so its window doubles as if its client were fast.

**An attempt** kept the last 64th of the budget for connections that have transferred 16 MiB. It was not adopted, because the runs on 5 shared cores did not settle its effect.
Consumers that have fallen behind may also wait for cold reads. **Left to try:** the same comparison on 10 idle cores.

| Build | Lowest rate of 100 MB/s | Highest lag, s | Highest steal time |
|---|---|---|---|
| With the reserve | 92 | 0.3 | 1% |
| Without | 43 | 3.5 | 1% |
| With the reserve | 28 | 4.8 | 11% |
| Without | 36 | 1.4 | 2% |

An earlier run without it, on a more loaded machine, lagged by 20.7 s. At 30 MB/s, the lags were 0.4 s without it and 0.2 s with it.
