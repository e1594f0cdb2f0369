# A batch that does not have the next sequence

## The problem

Two special cases decided it. An unknown producer could start at any sequence if its id was below that of an expired
producer. Brokers held blocks of 100,000 ids for days, so this soon covered most new producers, and a later batch could overtake
the first: 102 of 1,600 acknowledged librdkafka records were missing in one run. Other unknown producers got a sequence error,
which ended librdkafka after a topic's re-creation. And a client named librdkafka never got a sequence error on a moved
partition, so a real gap after `purge()` stalled it.

## What the clients do

From the sources of Java 4.4, librdkafka 2.0.2 and its current branch, franz-go 1.22 and Sarama 1.62:

| Client | Can a later batch arrive first? | `OUT_OF_ORDER_SEQUENCE_NUMBER` for its oldest batch |
|---|---|---|
| Java | Once: new batches go to the new leader while others wait at the old one. A retry waits until it is the oldest | New epoch |
| librdkafka | It drains before it changes leaders, but the old leader's thread decrements the in-flight count before it requeues the batch. A success then acknowledges every earlier queued batch | Fatal, unless it has dropped records itself |
| franz-go | Only behind a refused batch of the same connection | Reports data loss, new epoch |
| Sarama | No: one request in flight | Fails the send, new epoch |

## Options

| Answer to an unknown producer above sequence 0 | Result |
|---|---|
| Accept, as Kafka does | Loses or reorders the overtaken batch |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Fatal for a librdkafka producer that resumes |
| `UNKNOWN_PRODUCER_ID` | librdkafka recovers only if the batch has had no earlier error, and aborts a transaction |
| A retriable error without end | The send fails at its delivery timeout |
| Accept the second attempt | The model finds the loss if librdkafka's race spans one backoff |
| **Accept the third attempt** | Verified for a race of up to two rounds: 17.9 million states with five batches. Leaves one of Sarama's four default attempts for a change of leader |

No count detects a race of unbounded length, because the broker receives the same requests as from a producer that
resumes. So the count decides only where nothing else can. A broker now replaces an id block that is older than a second, and a
topic records the next id at its creation. A new producer's id then exceeds every id that a partition may have lost, and the
partition requires sequence 0 from it however often another batch arrives. The model checks that case with an unbounded race.

With default settings and an expiry of 5 s, Sarama resumed in 0.24 s, in 0.61 s after a move, and in 0.57 s in a re-created topic.
franz-go needed 5.1 s, because it refreshes metadata before each retry, and 20 s when the leader also paused for 5 s. Neither
reported a failure, and their offsets were consecutive. These are single runs, with the clients' compression libraries replaced.

A second run used the unmodified releases, with 20 producers of each and bursts of 10 records. No record was reordered or lost.

| After an expiry, and | Sarama 1.62.0 | franz-go 1.22.5 |
|---|---|---|
| Nothing else | 0.26 s | 5.2 s |
| A move | 0.46 s | 5.1 s |
| Two moves in quick succession | 20 of 200 sends exhausted its three default retries | 15.1 s |
| A pause of the leader for 5 s | 1.7 s | 1.9 s |
| The topic's re-creation | 0.43 s | `UNKNOWN_TOPIC_ID`, since it keeps the old id |

## A race of unbounded length

The rule first left a loss: librdkafka's thread stalls for two backoffs, the overtaking batch is accepted, and its success
acknowledges the overtaken one. I had concluded that no server could prevent this, since none can detect it. But the loss needs
both the acceptance and the client's inference, and only error code 0 triggers the inference.

| Answer to the accepted batch | Result in librdkafka |
|---|---|
| Success | Calls `rd_kafka_dr_implicit_ack`. The thread can requeue just before that, however long the broker has waited |
| A sequence error, as a probe | Recovers if there is a race, and is fatal if there is none |
| Remember the sequence of every expired producer | Unbounded state, and no help in a re-created topic |
| **`DUPLICATE_SEQUENCE_NUMBER` with the offset** | Reports that batch as delivered at that offset, and no other |

Any later success would make the same inference, so the answer lasts for the epoch. The entry already had a flag for that.
Only librdkafka gets it, since the other clients have no such race. The count of three now decides only whether the overtaken
batch is stored or fails.

librdkafka writes a debug message inside the race, without a lock. `StalledProducerThreadTest` blocks in the log callback there.
Without the new answer, 2.0.2 acknowledged a record that was not stored, with offset -1001. The model finds the same loss
without it, and verifies 2,595,793 states with it.

## Wrong guesses

- I first read librdkafka as not draining at a change of leader. It does; the overtaking is a race inside the drain.
- A partition that has never moved seemed to have no former leader, so its first sequence error came at once. The aged simulation
  refuted that in 4 of its first 50 seeds: the former leader belonged to the deleted topic of the same name. The immediate error
  now needs a known producer.
- librdkafka 2.0.2 still ends with "rewound sequence number" if the first send after `purge()` times out. Kafka 4.4 gave the same
  message in the same test. Accepting real gaps would avoid it, but would extend the race above to every producer.
- Re-creation passed with librdkafka 2.0.2, but 2.14 then never delivered: it ignores a leader epoch below the one that it knows, also
  with a new topic id. Kafka's epochs rarely rise, and ours do with every move. A re-created topic now starts above its predecessor's epochs.

## Deletion

A paused owner acknowledged writes into a deleted topic. Removing the topic at once and delaying only the response would leave a
retried deletion, and Metadata, to confirm it early, and would let the owner's WAL be removed without a fence. So the topic stays,
marked, until every running broker has polled with a later version and no owner's WAL awaits recovery. That costs one more Raft entry.

## An abandoned WAL

The controller stores the transactions that are open at both ends of each tail. The alternative, scanning the objects from the last
stable offset, needs no stored list but makes the recovery of a lost WAL depend on reads of unbounded length. Abort markers go at the
start of the lost range: at its end, one could follow the first record of the producer's next transaction and end that one for a consumer.
