# pressure-2: a share consumer with a slow handler never receives a cold partition

**State:** fixed.
**Test:** `SharePartitionTest.keepsAColdReadForASlowMemberUnlessMemoryIsScarce`

**Found by** [the independent test of the memory fixes](../reports/pressure-after-the-memory-fixes.md), before any release had share groups.

**How it showed.** A Java share consumer took 7 s for each poll. It got a live partition's records, and none of another's 1,000 older ones in 55 s.

**Cause.** Each response left while the cold read ran, and the result expired after 5 s, before the next request.

**Fix.** A result stays for 60 s, twice the default lock, while under a quarter of the budget is used. The tester's script then held in 3 of 3 runs.

**What remains.** Above that quarter, results still expire after 5 s. Making the request wait for the read, as Fetch does, was not tried.
