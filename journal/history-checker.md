# History checker

**Problem.** The promises need evidence that does not share the broker's assumptions.

**librdkafka.** kcat's delivery messages do not identify a record, so the workload calls the library through Java's
foreign function API. Versions 2.0.2 and 2.14.1 both ran.

**Validation against Apache Kafka** (3 brokers, no faults). The first run reported 17 `WRONG_END_OFFSET` violations. One
producer used `acks=1`, which Kafka acknowledges before the high watermark moves, so the workload was wrong. With
`acks=all`, 25,722 acknowledged sends, 149,957 received records and 585 transactions showed no violation.

**Partitions.** A TCP proxy acknowledges packets itself, so it cannot imitate one-way loss. Each node therefore has a
network namespace behind a router that drops packets by source and destination.

The fault test has not run against a cluster, so no bug is recorded here.
