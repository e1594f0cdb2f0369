# Home brokers

## The problem

A resize from three brokers to six and back lost acknowledged records of KafkaJS, and a quarter of those sent with `acks: 0`. Sarama, kafka-go and
@platformatic/kafka failed sends, and their consumers skipped records. Each defect is in the client's handling of an error or a new leader, and
each [workaround](kafkajs.md) caused another defect.

## Who sees a move

A prototype proxy gave these counts for two idempotent KafkaJS producers, each from one run.

| Option | Lost in 8 moves | In 3 drains | In 3 kills |
|---|---|---|---|
| Redirect, as in 0.3.0 | 35 | 13 | 2 |
| The former owner forwards | 0 | 2 | 8 |
| **One home for everything** | 0 | 0 | 0 |

A former owner exits, and the defective retry then runs anyway. Java, librdkafka and franz-go lost nothing with any option, so they pay for no hop.

## The transport

| Option | Assessment |
|---|---|
| RPC calls on one connection for each peer | Not built. It needs flow control for each stream, and a second owner of every piece of per-connection state: retry history, lost ranges, fetch sessions and memory charges |
| **One TCP connection for each client connection and peer** | The owner's code is unchanged, and TCP is the backpressure. There are as many as the client would have opened itself |
| The same, to the peer's Kafka port | The home has no credential of the client, and a listener's address may be unreachable for brokers |

A home also uses a tunnel for its own partitions. That costs a copy through the loopback interface, and avoids a second path with its own ordering.
For the same reason Fetch needed no `PartitionReader`: the home reads no partition.

## Order

An owner whose view is behind can refuse one batch and accept the next. The first design overlooked that, and only waited for all answers before a retry.

| Option | Assessment |
|---|---|
| One batch in flight for each partition | Adds up to a round trip at p99. The prototype without pipelining fell 25 s behind |
| Pipeline once the owner has accepted a batch | Still reorders if a handoff is aborted just after its pause has expired |
| **That, and the owner keeps refusing until the home resumes** | `RefusedPartitions`. It costs the direct path one null check |

When the client gets a retriable error, the home also fails the partition's batches that arrive within 30 ms of that response, since they would overtake the retry.

## Fetch

| Option | Assessment |
|---|---|
| Poll the owners, as the prototype did | Adds the interval to each delivery |
| End the wait at all owners once one has records | A further round trip, and two messages to every owner for each response |
| **Leave the other requests waiting** | The next request of the client takes them over. Their partitions are listed with the last known offsets, because Sarama fails a missing one |

The third option gave wrong answers, and [the second has replaced it](fresh-fetch-offsets.md).

The first version answered with the first owner's results even for `min.bytes=0`, and so returned no records of the other owners. `ForwardedTrafficTest.forwardsEveryVersion` found it.

## Cost

In three [measured runs](../../docs/reference/homes.md#costs), the hop added 3.4 to 3.6 ms to the acknowledgement's p99, and 4.0 to 4.4 ms end to end.
The brokers took 3.2 to 3.5 times the CPU. That was not profiled. The likely causes are that forwarding threads are not paced, which saves up to 5 ms,
and that each Fetch lists all its partitions on both hops. Incremental sessions to the owners are the first thing to try.

## Batches without idempotence

At first, such a batch in flight to a failing owner got `REQUEST_TIMED_OUT`. In `HomeBrokerTest`, the retries stored up to 20 records twice for each client.
kafka-python reordered 9, because it puts each failed batch at the front of its queue. Sarama reordered 121: it retries its buffered records directly after the first failed batch.
KafkaJS moved 2 records without a key behind later ones of the same call.
Sarama and @platformatic/kafka paused for about 30 s while that broker stayed frozen without a watchdog, probably because they asked it for metadata.

| Option | Assessment |
|---|---|
| Search the new owner's log for the batch | Not built. Another producer's equal batch would be acknowledged in its place. Append times, recompression and compaction change or remove the stored one |
| **The home assigns a producer id and sequences** (`SequenceAssigner`) | All eight client variants then had no duplicate, no reordering and no loss through a kill and a freeze. With `acks: 0`, KafkaJS had lost 209 records before |

The assignment is only an addition. After any error about the producer, the home sends the client's original batch, and later starts a new epoch. That covers expiry,
the gap after an invalid batch and the limit on producers with one rule. The first eight batches stay unchanged, so that short-lived connections take no producer state.
It costs two checksums at the home and the owner's hash of the records, which was not measured.

The first design let an unchanged batch follow one with a sequence in the same pipeline. It would have been stored first if that sequence was refused, so it now waits.

## A pool of producers

That design left three holes: a connection's first eight batches, the eight after each error, and the batches behind an invalid one whose owner failed
([homes-4](../bugs/homes-4-refused-batch-disables-assigned-sequences.md)). Each connection with nine batches also took producer state for a day.

| Option | Assessment |
|---|---|
| An id for each connection, from its first batch | Not built. Short-lived connections would reach a partition's limit at 20 a second |
| Reuse the ids of closed connections | Not built. 1,000 sparse writers of 40,000 partitions would still take 40 million entries |
| A few ids for the whole home, with epochs for each partition | Not built. The home could never forget a partition's epoch without risking a false duplicate |
| Validate batches at the home, so that no gap arises | Not built. It decompresses twice, and the two brokers' topic settings can differ |
| **Lease a producer for one partition while the connection has incomplete batches** (`ProducerPool`) | State follows the concurrent writers. Each has its own id, so discarding one is always safe |

Sequences are assigned when a batch is sent. An owner stores only a prefix of an epoch, so once it has refused one sequence, that batch and all later ones are known to be absent,
whatever happened to earlier attempts. They get sequences of a new epoch, which also fences delayed copies. The cost is one allocation of an id before a home's first batch for a partition.

## What remains

**`KafkaJsRacks` and `GrowingTopicLists` stay** for feature level 1. A broker of 0.3.0 accepts no tunnel, and without either remedy the prototype's moves lost 51 records.
Delete them in the first release that does not roll from 0.3.0. The preferred read replica for @platformatic/kafka is deleted.
