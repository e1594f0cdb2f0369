# ledger-2: a position with leader epoch 0 made a consumer of a re-created topic skip records

**State:** open. The skip is fixed: see [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md) and [witness-3](witness-3-deleting-unrelated-topic-rewinds-group.md).
**Expected-to-fail test:** `findings/ledger/epoch_zero_commit_skips_records.py`

**Found by** the independent test of the core. An offset was committed with epoch 0, the zero value of Go libraries. A Java consumer then received 0 of the 90 later records.

**Cause.** OffsetForLeaderEpoch had no end offset for an epoch below the topic's first, so the consumer reset to the partition's end.

**Fix.** Such an epoch ends at the log's start, where the consumer continues. A consumer of the deleted topic thus also reads its successor from the start.

**What remains.** The consumer repeats the records before the committed offset, so the script, which expects exactly 90, still fails. Storing -1 instead of 0
would avoid that. But a consumer of the deleted topic sends the same commit, and its position would then skip records of the new topic.

**Test.** `FetchProtocolTest.endsTheEpochsOfADeletedTopicAtTheStartOfItsSuccessor`, which fails without the fix.
