# clients-2: a move made a librdkafka consumer of a re-created topic skip records

**Found by** the independent test of clients, also in a new topic whose name has the hash of a deleted one.
[core-1](core-1-consumer-re-created-topic-skipped-records.md) has the cause, the fix and the test.
