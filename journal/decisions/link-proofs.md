# A link acknowledges and promotes only with proof

**Problem.** A plain `link promote` succeeded in seven ways with records missing or wrong, because it compared only ends. The relay lost three kinds of
acknowledged write, because it left sequences to the source and acknowledged ahead of the copy. This replaces the choices of [link-data.md](link-data.md) on acknowledgements,
and of [link-control.md](link-control.md) on ACLs.

## When a relayed write is acknowledged

| Option | Verdict |
|---|---|
| Always wait for the copy | During a backlog, stored batches time out, and their retries are duplicates |
| Refuse whenever the last Fetch left records behind | A busy partition would refuse at random |
| **Refuse once the copy has taken a second to reach a known end; wait while that is undecided** | Chosen. Only batches in flight wait for their copy |

| Through a move | Verdict |
|---|---|
| `REQUEST_TIMED_OUT` | Every move would duplicate the batches of producers without idempotence |
| Delay the handoff | It would depend on the source |
| **The former owner asks the next for its confirmed end, every 100 ms** | Chosen |

A pause had the same flaw as a move: it stopped the copy of the batches in flight. The copy now continues for them.

The copy therefore has every acknowledged batch, so its producer table can decide sequences as for a local append. That removed the relay's own table of producers.

**Cost.** Producers cannot move before the backlog is copied. One librdkafka producer wrote 3,000 records of 1 kB a second to four partitions, with Kafka and both brokers on four cores of a shared machine.
Each cell is one run of 10 to 13 s, so it shows only that nothing became much slower. No run had an error, a loss or a duplicate.

| Milliseconds: median, p99, maximum | 0.4.0 | Now |
|---|---|---|
| Idempotent | 15, 462, 567 | 11, 53, 141 |
| Idempotent, with four moves and a pause | 17, 2,265, 2,540 | 11, 1,482, 1,760 |
| Without idempotence, with the same | 13, 2,220, 2,492 | 10, 1,552, 1,792 |

## The hash of a relayed batch

| Option | Verdict |
|---|---|
| Keep the client's digest in the relay | Lost at a move and at the promotion. It also describes the wrong records if the source had an earlier batch with that sequence |
| Hash every copied batch of this cluster's producers | A partition with hashes never uses the regular append path again, so every migrated topic would be slower |
| **Hash the copied batch if its producer's relayed batches have digests** | Chosen. It runs on the log's thread, and only for clients such as KafkaJS and Sarama |

The entry's digest had 28 unused bits, which release 0.4.0 ignores. The hash has 26 of them, as many as the checksum of sequence 0, so this needs no feature level.
That they were free was a wrong guess for packed descriptors, which [broke recovery](../bugs/linking-10-hashed-copy-corrupts-descriptors.md).

## Records that the source deleted before their copy

The first idea was to raise the log's start before the gap is appended. But that command also raises the tail's start, which must not exceed its end.
The owner instead appends the gap, holds the high watermark before it, and raises the start once the gap is confirmed. Without controllers, the later records stay hidden.

## The source's current leader

| Option | Verdict |
|---|---|
| Remember the highest epoch in the manager | A new manager knows none, and a link that reaches only the fenced broker learns none |
| Metadata from every broker | Megabytes from each, inside the drain |
| **ListOffsets with the leader's epoch to every advertised replica** | Chosen. A follower checks the epoch before it answers that it does not lead |

A dead replica therefore makes an end unknown, and raises the alert, until its controller fences it.

## Which ACLs a link owns

Owning every ACL of a linked topic needs no state, but leaves out groups and transactional ids, and deletes the operator's own. A mark in each ACL would change its format.
An entry with 8 bytes for each copied ACL needs no feature level, and allows 262,144 of them. An ACL that both clusters have counts as copied.
