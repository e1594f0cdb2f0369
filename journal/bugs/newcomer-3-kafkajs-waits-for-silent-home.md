# newcomer-3: KafkaJS stops for minutes when its home loses power

**State:** open. It is a client defect that no response can repair.
**Test:** `HomeBrokerTest.kafkaJsLeavesASilentHomeAfterItsRequestTimeout`, an expected failure that runs only with `-Dtidelog.test.intermittent=true`.

**Found by** the tester who followed the manual, on `d57fd0fe`. The producer stopped for 249 s, and the manual said 30 s.

**Cause,** in the source of KafkaJS 2.2.4. A timeout fails only the request, and leaves the connection open. `producer/sendMessages.js` refreshes the metadata after a connection error or a protocol error,
but not after `KafkaJSRequestTimeoutError`. Each retry calls `refreshMetadataIfNecessary`, which does nothing until `metadataMaxAge`, 5 minutes by default.

**Why no response helps.** From the loss of power until that age, the producer sends only to the silent host, so no live broker has a request to answer. Closing one of its idle connections fails no request,
and so causes no refresh. No Metadata field sets the age. Naming several leaders would bring requests to live brokers, but that loses records ([J2](J2-kafkajs-loses-records-advertised-seed-address.md), [J3](J3-kafkajs-refresh-connection-without-produce-gets.md)).
Only a reset from the network path ends the wait, which the HAProxy configuration gives. Nothing was built, and Apache Kafka was not run for comparison.

The manual now has the real figure.
