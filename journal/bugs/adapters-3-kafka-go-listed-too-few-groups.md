# adapters-3: kafka-go listed too few groups without an error

**Found by** the independent test of stock clients. During `tidelog scale`, 124 of 2,016 listings of 0.4.51 had at most half of the groups.

**Cause.** Its `listgroups.Response.Merge` discards each broker's error code, so a refusal counted as an empty list.

**Fix** (`KafkaGoListings`). A refusal of ListGroups 2 on a connection that began with ApiVersions 0 closes the connection, which kafka-go reports.
Java, librdkafka, Sarama and kafka-python 2.3 use other versions.

**Cost.** Another library with those versions gets a disconnect instead of the error code.

**Tests.** `KafkaGoListingsTest`, and `findings/adapters/kafka-go-lists-too-few-groups.py` with the real client.
