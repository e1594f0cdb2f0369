# record-1: a move reset a librdkafka consumer of a re-created topic

**Found by** the independent check of recorded requests: the consumer received 0 of 100 records.
[core-1](core-1-consumer-re-created-topic-skipped-records.md) has the cause, the fix and the test.
