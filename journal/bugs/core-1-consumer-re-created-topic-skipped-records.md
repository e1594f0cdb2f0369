# core-1: a consumer of a re-created topic skipped records after a change of owner

**Found by** the independent test of the core, and separately as [record-1](record-1-move-reset-librdkafka-consumer-re-created.md) and [clients-2](clients-2-move-made-librdkafka-consumer-re-created.md).
librdkafka logged a truncation, reset to the end and skipped 800 of 1,600 records.

**Cause.** ListOffsets gave leader epoch 0 with the earliest offset, and with the last stable offset during a transaction. A re-created
topic starts at a higher epoch, and OffsetForLeaderEpoch denies all lower ones.

**Fix.** Both answers have the topic's first epoch, or the one after the last preceding lost range. It costs nothing.

**Test.** `RecreatedTopicEpochTest`.
