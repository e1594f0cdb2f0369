# J2: KafkaJS loses records with an advertised seed address or with idempotence

**State:** fixed.
**Test:** `KafkaJsMoveTest.storesRecordsOfIdempotentProducer`, `HomeBrokerTest`

With a [home](../decisions/home-brokers.md), each call is one request, so its retry skips no broker. The rest of this page describes 0.3.0.

**Found by** the project's runs of KafkaJS through moves; see [kafkajs.md](../decisions/kafkajs.md). The retry of a `send()` skips each broker object that has answered.

## An advertised address in `brokers`: fixed apart from J3

`BrokerPool.refreshMetadata` reuses the seed object whenever host and port equal the seed's, whatever the rack. It compares strings, so a producer now
gets each host in a random, equivalent notation. The notation changes in every response, because KafkaJS makes another broker its seed after a closed connection.

A client that cannot connect to that notation returns to its seed on a new connection, and gets the real hosts there. That costs one retry for each refresh,
and at one move per second it exhausted the retries of sequential calls. A certificate for an IPv4 address does not match the IPv6 notation, so such a TLS listener
keeps its hosts. Its racks are one hash of all requested leader epochs, which does not protect the seed, or a retry without a change of leader.

**Test.** The `advertisedSeed` cases of `KafkaJsMoveTest.storesRecordsWhileSinglePartitionsMove`, which fail without the fix. [J3](J3-kafkajs-refresh-connection-without-produce-gets.md) has what remains.

## `idempotent: true`: open

**Failed attempt.** New racks for these producers ended the loss of sequential calls, but made concurrent calls to one partition lose 80 and 110 of 130,000
records, against none before ([kafkajs.md](../decisions/kafkajs.md)). They also store twice what other brokers have acknowledged.

After any error, `sendMessages.js` takes back the sequences of all partitions of the request, also of those that were stored. A concurrent
call, or a retry that partitions records without a key again, then sends other records under those sequences. A broker cannot tell them from a retry
by their checksum, because KafkaJS sets new timestamps each time it encodes a batch.

**Test.** `KafkaJsMoveTest.storesRecordsOfIdempotentProducer`, expected to fail.
