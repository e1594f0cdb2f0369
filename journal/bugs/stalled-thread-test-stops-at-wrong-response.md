# `StalledProducerThreadTest` suspended librdkafka at the wrong response

**State:** fixed. A defect of the test.
**Test:** `StalledProducerThreadTest`

**Found by** CI on an overloaded machine: `rd_kafka_metadata failed: Local: Timed out`, from the asynchronous refresh.

**Cause,** from the source of librdkafka 2.0.2. `rd_kafka_topic_new` starts its own Metadata query, possibly at another broker than the test's call, so its response can arrive later.
The breakpoint matched any response, and stopped the main thread at that one. The test then suspended the broker thread, which had the refresh still to send or to read, and waited for that refresh.

**Fix.** The breakpoint matches only the application's request. The scenario starts once every query for topics is answered, since a late response could also name the new leader too early. The assertions are unchanged.
