# recovery-2: a group at the first offset after a lost range was reset

**Found by** the independent test of recovery. A Java group had read a sealed tail to its end before that tail was lost. It then
skipped the 1,000 intact records that followed.

**Cause.** OffsetForLeaderEpoch answered a lost epoch with the start of its range, so the client truncated a valid position.

**Fix.** The answer is the range's end if the tail was sealed. A position inside it still gets `OFFSET_OUT_OF_RANGE` from Fetch.
An open tail has no known end, and keeps the truncation error. It costs nothing.

**Test.** `AbandonWalTest.keepsThePositionAtTheEndOfALostSealedTail`.
