# routing-1: ordinary consumers halt their home

**State:** fixed.
**Test:** `ResponseMemoryTest`, `FetchForwarderTest.keepsOneResponseWhileMemoryIsExhausted`, `releasesScarceMemoryWhileAnotherOwnerIsPaused`

**Found by** an independent tester of 0.4.0. 150 KafkaJS consumers made their home hold 445 MiB of responses, against a budget of 32 MiB, until the hot cache could not allocate a segment.

**Cause.** Every connection that held a response was exempt from the budget, also while its client was not fetching.

**Fix.** A home holds responses only during a request, and one connection at a time may exceed the budget. [The design](../decisions/fresh-fetch-offsets.md) has the options.

**Script.** `routing/forwarded-response-memory.py` of the bug reports has not been rerun yet.
