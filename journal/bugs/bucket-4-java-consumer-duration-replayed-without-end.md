# bucket-4: a Java consumer with `by_duration` replayed without end at a lost range

**Found by** the independent test of the object store's data. The consumer received the same 10 records about 1,200 times in 30 s, and none of the later ones.

**Cause.** `LostRangeTracker` took a Java consumer's rewind for a reset only if it went to the log start.

**Fix.** A Fetch at the offset that the connection's timestamp lookup returned after the error counts too, from its second occurrence.
Counting the first would let a single `offsetsForTimes` and `seek` cross the range without an error.

**Cost.** Such a consumer replays twice. An application that discards the prefetched error twice on one connection, each time by a seek to a
timestamp, sends the same requests and now crosses the range too. That extends [J12](J12-consumer-discards-prefetched-error-cross-lost.md).

**Test.** `LostRangeTrackerTest.makesTheRangeReadableAfterTheSecondRewindToATimestamp` fails without the fix.
