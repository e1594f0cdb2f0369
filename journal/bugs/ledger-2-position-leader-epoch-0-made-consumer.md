# ledger-2: a position with leader epoch 0 made a consumer of a re-created topic skip records

**State:** fixed.
**Test:** `FetchProtocolTest.endsTheEpochsOfADeletedTopicAtTheStartOfItsSuccessor`

**Found by** the independent test of the core. An offset was committed with epoch 0, the zero value of Go libraries. A Java consumer then received 0 of the 90 later records.

**Cause.** OffsetForLeaderEpoch had no end offset for an epoch below the topic's first, so the consumer reset to the partition's end.

**Fix.** Such an epoch ends at the log's start, where the consumer continues. A consumer of the deleted topic thus also reads its successor from the start.

**What remains.** The consumer repeats the records before the committed offset, so the script, which expects exactly 90, still fails. Storing -1 instead of 0
would avoid that. But a consumer of the deleted topic sends the same commit, and its position would then skip records of the new topic.

**Test.** `FetchProtocolTest.endsTheEpochsOfADeletedTopicAtTheStartOfItsSuccessor`, which fails without the fix.

## No topic has epoch 0

From feature level 2, a new topic starts at leader epoch 1. If its deleted predecessors did too (`Topic.ignoresEpochZero`), a client's 0 can only be a default
value, and counts as no epoch in Fetch, ListOffsets and OffsetForLeaderEpoch.

Ignoring 0 for every topic would need no stored flag, but a consumer of an older predecessor would then skip the start of its successor.
For a name whose hash such a predecessor had, the two requests stay equal, and Tidelog repeats records rather than skip them.

**Cost.** Kafka's first epoch is 0, so this is a listed difference. The controllers store one more integer for each hash of a deleted name.
