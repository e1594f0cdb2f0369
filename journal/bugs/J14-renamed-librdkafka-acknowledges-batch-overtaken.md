# J14: a renamed librdkafka acknowledges a batch that was overtaken

**State:** fixed.
**Test:** `StalledProducerThreadTest.storesBothBatchesOfAWrapperThatReplacesEveryName`

An unrecognized wrapper has a [home](../decisions/home-brokers.md), so a move refuses no batch. The same stall during a change of its home was not tested. The rest of this page describes 0.3.0.

**Found by** the analysis in [producer-sequences.md](../decisions/producer-sequences.md). The answer that prevents the loss went only to clients
whose software name or version names librdkafka.

**Partial fix.** The default `client.id` of `rdkafka` also identifies the library. It costs nothing.

**Why the rest is open.** A wrapper that replaces the name, the version and `client.id` has no field left that identifies it, so it
gets the answer of every unknown client. Each possible answer to the overtaking batch fails someone:

| Answer | Result |
|---|---|
| Success | librdkafka also acknowledges the overtaken batch |
| `DUPLICATE_SEQUENCE_NUMBER` | A client that does not expect it reports no offset, or an error, for every send after each expiry |
| A sequence error, or a retriable one without end | No producer could resume after an expiry |

**Test.** `StalledProducerThreadTest.recognizesWrapperByTheDefaultClientId`. `recognizesWrapperThatReplacesEveryName` is expected to fail.
