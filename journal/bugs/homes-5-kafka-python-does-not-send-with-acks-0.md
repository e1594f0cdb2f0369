# homes-5: kafka-python 2.3.0 does not send its requests with `acks=0`

**State:** client defect.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md), on `9d1059ba`.

Without a fault, eight of eight producers stored none of their 120 records, although `flush()` and `close()` returned. Four used a `home` listener, and four an `owner` listener.
It also shows without TLS and SASL. With `acks=1`, every record is stored.

**Cause.** `KafkaClient.send` registers a connection for writing only if the request's future is incomplete, and a request without a response completes at once.
After `flush()`, the requests were still in the client's `bytes_to_send`, so no broker had received them. Apache Kafka was not tried.
