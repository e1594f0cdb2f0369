# routing-1: ordinary consumers halt their home

**State:** fixed.
**Test:** `ResponseMemoryTest`, `FetchForwarderTest.keepsOneResponseWhileMemoryIsExhausted`, `releasesScarceMemoryWhileAnotherOwnerIsPaused`

**Found by** an independent tester of 0.4.0. 150 KafkaJS consumers made their home hold 445 MiB of responses, against a budget of 32 MiB, until the hot cache could not allocate a segment.

**Cause.** Every connection that held a response was exempt from the budget, also while its client was not fetching.

**Fix.** A home holds responses only during a request, and one connection at a time may exceed the budget. [The design](../decisions/fresh-fetch-offsets.md) has the options.

**Script.** `routing/forwarded-response-memory.py` of the bug reports held in 2 of 2 runs, with at most 18 MiB.

**A first version was incomplete.** In a harder run, 150 consumers each read a record of 6 MiB from three owners at once. Memory stayed at 42 MiB, but 64 consumers
rejoined their groups, because a wait of 8 s for memory counted as an outage, and two of three responses were read only to be discarded. While memory is exhausted,
a request now asks one owner for records, and that wait is no outage. Two further runs took 13 and 14 s instead of 19, with at most 28 MiB and no rejoin.
