# J9: a host without power stalls clients for 30 to 60 s

**State:** open. Partly fixed.
**Expected-to-fail test:** `system-tests/scripts/reproductions/power_loss_stalls_producer.py`, for librdkafka only

**Found by** the failover benchmark. [frozen-broker-clients.md](../decisions/frozen-broker-clients.md) has the earlier attempts.

**Cause.** Nothing ends the connections to that host. librdkafka before 2.10 also keeps its requests in flight to a broker that Metadata no longer lists.

**Fix, for that librdkafka** (`FrozenBrokerListing`). It disconnects from a broker whose host string changes (`RD_KAFKA_OP_NODE_UPDATE`). For 10 s after the detection,
its Metadata responses for the affected topics list the fenced broker with another notation of the same host. An idempotent producer now also gets
the one refused batch that forces this refresh if its Produce version has no leader hints.

In `findings/limits/power_loss_with_requests_in_flight.py`, eight producers of 2.0.2 waited 60.7 s on the release and 1.9 s with the fix. Each record was stored once.

**Rejected.** With the address of a live broker, the client would take that broker's answers for the fenced one's.

**Cost.** For those 10 s, such a client sees the fenced broker in the list, although it leads no partition.

**What remains.** These follow from the clients' sources, and were not tried again.

- A librdkafka producer that sends to no other broker, such as one that waits for each call. Closing its idle connection starts a refresh,
  but `rd_kafka_broker_weight_usable` picks the open connection that was used last, which leads to the dead host.
- A librdkafka producer without idempotence and leader hints. A refused batch would reorder its records.
- The three cases of Java's `NetworkClient` in the earlier entry, in which the client asks no healthy broker.
- KafkaJS, whose `Connection.disconnect` waits for the pending requests even if the broker is replaced.

Sarama and kafka-python were not examined.

**Tests.** `MetadataProtocolTest.renamesAFrozenBrokerForLibrdkafkaBeforeMetadata13` fails without the listing. Only the script covers the refused batch.
`system-tests/scripts/reproductions/power_loss_stalls_producer.py` has a producer with one partition, and is expected to fail.
