# successors-3: librdkafka 2.3 and 2.6 consumers stall after 50 quick moves and a kill

**State:** open. Not tried.
**Expected-to-fail test:** None in CI, which lacks these releases

**Found by** the independent check of the fixes of [invariants-6](invariants-6-move-during-rebalance-fenced-restarted-static.md) and [drivers-4](drivers-4-librdkafka-2-1-consumer-stops-reading.md). The previous release stalls too; 2.1.1 and 2.14.1 do not.

**Cause,** by reading 2.3. Each failed validation of an offset refreshes the metadata, which validates every waiting partition again. Tens of thousands of outdated
OffsetForLeaderEpoch requests queue up in the client, and each successful answer needs a proof of ownership.

**Not fixed,** and no change was tried. Sharing one proof among a connection's requests would drain the queue faster.

**Test.** `findings/successors/validation_backlog_stops_consumer.py` needs such a release, which CI does not install.
