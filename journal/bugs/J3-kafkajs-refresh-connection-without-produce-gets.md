# J3: a KafkaJS refresh on a connection without Produce gets the real racks

**State:** fixed.
**Test:** `KafkaJsMoveTest.storesRecordsAfterRefreshOnConnectionWithoutProduce`, `HomeBrokerTest`

With a [home](../decisions/home-brokers.md), each call is one request, and no rack has to change. The rest of this page describes 0.3.0.

**Found by** reading, when the workaround was written ([kafkajs.md](../decisions/kafkajs.md)), and reproduced with [clients-7](clients-7-kafkajs-loses-records-without-key.md).

**Cause.** KafkaJS sends Metadata to a random connected broker, or on a new connection. If that connection has sent no Produce, the response has the real
racks and hosts. The client then keeps an object that has answered the call, or returns to its seed object, and the retry skips it.

| Seed | Lost in 24 moves, with up to 32 concurrent calls |
|---|---|
| Bootstrap address | 0 of 211,280 |
| Advertised address | 75 of 209,730 |

With the bootstrap address, it needs a connection that has carried only Metadata, to a broker that leads none of the producer's partitions (by reading).
After a request timeout, `sendMessages.js` retries without any refresh, so no response can protect records without a key there.

**Failed attempts.** Such a request is identical to a consumer's, and changing racks made consumers crash ([kafkajs.md](../decisions/kafkajs.md)).
Delaying the refresh by 100 ms, so that concurrent calls share it, did not end the loss; the table includes that delay.
Closing idle connections that have carried only Metadata was not built: it would fail requests of consumers and Admin clients, and does not cover a new connection.

**Test.** `KafkaJsMoveTest.storesRecordsAfterRefreshOnConnectionWithoutProduce`, expected to fail.
