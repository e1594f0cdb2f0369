# ledger-3: a start position from the previous release skipped records after the upgrade

**Found by** the independent test of the core. A librdkafka consumer had the wrong epoch of [core-1](core-1-consumer-re-created-topic-skipped-records.md), and received 0 of 20 records.

The cause, the fix and the test are those of [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md).
