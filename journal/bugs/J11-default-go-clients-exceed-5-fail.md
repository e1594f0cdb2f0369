# J11: default Go clients exceed 5 s or fail

**State:** open. Fixed for kafka-go and Sarama. Default franz-go can still wait for over 5 s after a kill.
**Test:** `DefaultGoProducerTest.acknowledgesARetryOfKafkaGoFiveSecondsAfterAMove`, `HomeBrokerTest` with `-Dtidelog.test.goClient`

kafka-go and Sarama have a [home](../decisions/home-brokers.md), and see no move. franz-go goes to each owner, unless its listener has the routing mode `home`. The rest of this page describes 0.3.0.

**Found by** the runs of other clients through a resize, kills and a restart.

## franz-go

**Cause.** It refreshes its metadata as soon as a kill resets its connection. That precedes the fence, so the response named the dead broker, and
`MetadataMinAge` then forbids another refresh for 5 s. Both kills of the matrix (`findings/matrix`) stalled it for over 5 s.

**Fix** (`LeaderProbes`). Before it answers franz-go, a broker connects to the RPC port of each leader of the named topics. If one refuses, the response
waits up to 2 s for the fence, and then for the takeover. The slowest call of four default producers then took 0.7 s. In a second run, with a rolling restart too, one of four took 6.8 s.

**Cost.** 20 ms and one connection per leader for each such request.

**What remains.** A client that refreshed less than 5 s before a kill asks no broker until then (`updateMetadataLoop`). Two of four consumers received
records 6 to 7 s late after one kill, which was not examined. The stalls of franz-go and Sarama after a producer's expiry and two quick moves were not tried.

**Test.** `MetadataProtocolTest.namesNoKilledLeaderToFranzGo`.

## kafka-go: no response can help

In 0.4.51, `connPool.discover` refreshes on a random timer of up to 6 s, and otherwise only after the client's own creation of a topic. No Produce response
and no disconnect wakes it. A refresh on a connection to a broker that has left fails and waits for the next timer, while the writer's 10 attempts last 7.4 s.

Holding each Metadata response until a leader changes would be unsafe. The request's deadline is the client's `MetadataTTL`, which it does not send, so a
client with a short one would never get a response.

**Tests.** In `findings/limits/default_go_producers.py`, kafka-go's send took 5.4 to 6.4 s after 10 of 50 moves. CI cannot install either client, since Debian has only
kafka-go 0.2.1, which cannot produce. There, `DefaultGoProducerTest` sends the client's request, and is expected to fail.
