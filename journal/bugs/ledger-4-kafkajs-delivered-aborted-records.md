# ledger-4: KafkaJS delivered aborted records

The independent test of the core found [frameworks-3](frameworks-3-kafkajs-delivered-aborted-records.md) separately.
