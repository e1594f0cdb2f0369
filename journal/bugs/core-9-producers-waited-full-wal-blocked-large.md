# core-9: producers that waited for a full WAL blocked large offset commits

**Found by** the independent test of the data path. While 200 producers waited for a full WAL, a commit of 1,500 partitions took up to 23 s.

**Cause.** All APIs shared one budget of request memory, which the waiting Produce requests held.

**Fix.** The other APIs have a budget and an overcommit of their own, which a request holds only until it starts.

**Cost.** Up to half of `kafka.request.memory.bytes` and one request of further direct memory.

**Test.** `ConnectionMemoryTest.readsOnlyOtherApisWhileStartedProduceRequestsFillTheMemory`.
