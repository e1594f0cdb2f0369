# J14: a renamed librdkafka acknowledges a batch that was overtaken

**State:** fixed.
**Test:** `StalledProducerThreadTest.storesBothBatchesOfAWrapperThatReplacesEveryName`, `acknowledgesNoOvertakenBatchOfARenamedWrapperThatIsRoutedToOwners`

An unrecognized wrapper has a [home](../decisions/home-brokers.md), so a move refuses no batch. That left an `owner` listener, and the same stall during a change of its home.

**Fix of the rest.** The table below assumed that such a wrapper looks like every unknown client. But librdkafka always sends version 3 of ApiVersions with some software name, and
the other libraries that send a name have fixed defaults. A connection with that version and an unknown name now gets the answer that suppresses the inference.
Sarama, KafkaJS, kafka-go, kafka-python and @platformatic/kafka are answered as before.

**Cost.** A renamed or unknown library gets `DUPLICATE_SEQUENCE_NUMBER` with the offset after its producer has resumed above sequence 0. One that takes this code for
an error reports stored records as failed, until it starts a new epoch. A librdkafka that changes its ApiVersions version needs a change of this rule.

## In 0.3.0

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
