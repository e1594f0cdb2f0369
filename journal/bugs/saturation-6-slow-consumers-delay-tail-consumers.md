# saturation-6: Slow lagging consumers delay tail consumers

**State:** fixed.
**Test:** `UnsentResponseTest.limitsAResponseToWhatItsClientReadsIn100MsOnceHalfIsUsed`, `UnsentResponseTest.admitsFastClientsWhileOthersWaitForMemory`

**Found by** a tester of `d57fd0fe`. Beside 300 consumers that read 1 MB/s each, tail consumers fell to 7 of 100 MB/s.

**Cause.** 32 unsent responses of 8 MiB filled the response memory, and every response was then limited to 16 KiB.

**Fix.** Each connection has [a window](../decisions/direct-memory-plan.md#unsent-responses) that follows its own reading rate.

**Script.** `saturation/slow-consumers-delay-tail.py` of the bug reports: held in 2 of 2 runs on 8 cores, with a lag of at most 0.8 s.
