# The remaining defects of homed clients, on Apache Kafka

A defect is the client's if it shows on Kafka without a move. A model ran these on Kafka 4.4.0, on a shared machine with a load average of 20 to 50.

```sh
PYTHON=.tools/python/bin/python
$PYTHON findings/homes/kafka_controls.py PORT DIRECTORY SARAMA_1_45_2_CLIENT
$PYTHON findings/homes/latest_consumer.py kafka|./tidelog PORT DIRECTORY [group.start.offsets.enabled=true]
```

## One broker

| Bug | Event | Result on Kafka |
|---|---|---|
| [pipelines-1](../bugs/pipelines-1-sarama-before-1-48-lost-acknowledged.md) | A restart, under four idempotent `AsyncProducer`s of Sarama 1.45.2; two runs | Each failed 607 to 5,082 sends. One of the eight lost 2 acknowledged records |
| [homes-2](../bugs/homes-2-kafka-python-producer-stalls-after-broker-pause.md) | A pause of 2 s, a kill and a restart, under kafka-python 2.3.0; one run | After 60 s, all four transactional producers and the one with `retries=0` were stalled. The one with `retries=9` was not |
| [J12](../bugs/J12-consumer-discards-prefetched-error-cross-lost.md) | The broker loses 10 of 20 records. A librdkafka consumer with `auto.offset.reset=error` then returns to the beginning; two runs | It got the other records and no error |
| [membership-1](../bugs/membership-1-clients-old-metadata-list-only-some.md) | A second broker starts, and gets half of `__consumer_offsets` by a manual reassignment; two runs | librdkafka and kafka-python listed 29 of 54 or 55 groups, without an error |

## A KafkaJS consumer at the latest offset

This is [adapters-1](../bugs/adapters-1-kafkajs-sarama-consumers-skip-first-records.md). Three brokers had 200 partitions, which got their first record one after another.
Each number is one run. Sarama and kafka-go were not run.

| Records | Kafka | Tidelog | Tidelog with `group.start.offsets.enabled` |
|---|---|---|---|
| Skipped in a rolling restart, which includes the home's | 19, 10 | 0, 0, 0, 0 | 0 |
| Skipped when a second member joins, without a move | 10, 12, 7 | 44, 41, 42, 44, 41 | 0 |
| Read again after its own restart, of 1,000, by a consumer that never commits | 0, 0, 0 | 0, 0, 0, 0 | 1,000 |

A third rolling restart on Kafka ended with an error of the script. The restart of a single Kafka broker skipped nothing, since the consumer did not rejoin.

**A home lengthens the gap at a join.** KafkaJS has a fetcher for each listed broker. One without partitions sleeps for `maxWaitTimeInMs` (5 s), and a rejoin waits for it,
as it does on Kafka for a broker whose partitions are idle. In a trace, that wait took 1.6 s of the gap of 2 s. Listing only the home would end it, but the client
would then know no broker but its seeds once the home has failed, and its listings of groups would be incomplete. That was not built.
