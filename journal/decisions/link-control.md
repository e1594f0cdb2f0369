# A broker manages each link, and a promotion drains the relay

## Problem

The migration guide ran MirrorMaker 2 and five scripts. For three topics, a new user needed 11 script runs and stopped the producers for 537 s, and Flink
repeated 326 records because offsets changed. Seventeen files in `bugs/` are defects of those scripts. The link copies batches at their offsets. This entry
covers everything around the copy: topics, positions, the promotion and the rollback.

## Where the synchronizer runs

| Option | Result |
|---|---|
| The controller leader, on a thread of its own | Not built: it has no Kafka libraries, config validation or ACL formats, and a source's answer could exhaust its heap |
| Every broker, for its own partitions and groups | Not built: 120 brokers would each list all topics and groups, and a promotion needs one decision |
| The active broker with the lowest id | Chosen. It stores nothing: each pass derives its commands from the source and the view. No lease is needed, because the controller checks each command against the topics' states |

Each periodic step waits ten times as long as it took, from 1 s to 15 s. A small link thus follows within a second, and a large one uses a tenth of a thread.
A pass without a change submits nothing.

## Positions

| Option | Result |
|---|---|
| Copy every few seconds, for groups that never had members here | The first design. A consumer that restarts within the interval repeats records, and one with assigned partitions never has members |
| Copy only upwards | Loses a rewind on the source, so the group skips records, and undoes a rewind here |
| Remember the last copied value in the manager | Lost at its failover |
| Mark a copied offset with a reserved leader epoch | Chosen. Any client's commit removes the mark, and the coordinator compares and writes in one event. OffsetFetch reports -1 |

The coordinator also reads the source when an OffsetFetch asks for a position that is absent or marked. That makes a move exact, and it removed
the positions from the promotion's pause: a group can move afterwards. While the source does not answer, the request is refused for 30 s, which covers a coordinator's
failover there. Refusing for longer would stop a second site's consumers.

The first design capped positions at the copy's end. A consumer that moved during a backfill would then repeat the lag. They are now stored as they are, and Fetch waits.

## Promotion

A drain is identified by its command's version, not by a random id. With an id, a delayed duplicate of `BeginDrain` could follow another manager's
`CancelDrain`, and the first manager would promote although writes had been relayed in between. `PromotionTest` has that sequence.

Direct writers are found in two steps. For 3 s without a pause, a partition that grows while its owner has relayed nothing has one. Only a partition that
has both kinds of writer needs the drain's quiet second. Kafka's DescribeProducers was no alternative: it omits producers without idempotence.

A forced promotion skips 2^34 offsets, not 2^30, because the source's end may be unknown after a restart in the middle of a backfill.

## What failed

| Attempt | Result | Now |
|---|---|---|
| Kafka's Admin client for topics and offsets | With 1,500 topics of 27 partitions, `listOffsets` took 86% of the manager's samples, most in the probing of an immutable map whose `TopicPartition` hashes are consecutive. `link status` took 10 s, and no drain finished within 4 s | One Metadata request, and one ListOffsets to each leader. `link status` takes 4 to 5 s, and the pause was 3.5 s, on three brokers of an overloaded host |
| `Admin.create` | It has no limit on a response's size, and reads a TLS alert as 350 MB | `BoundedAdminFactory` |
| Producer ids from 2^40 on every linked cluster | The way back between two Tidelogs gave one id to two producers, and an acknowledged record was dropped as a duplicate. `SecondSiteTest` found it | Each cluster has its own range |
| Advice to turn off automatic topic creation | A Java consumer's first Metadata request would take the name of a topic that the link was about to create | The broker asks the source first |
| No contact with the source after `--force` | `link status` reported no stranded records although the source had returned with 100 | The link keeps reading the ends, and counts the partitions that it cannot read as unknown |
| Three replicas of 3,000 partitions and 2,000 records a second in the migration run | On the shared host, Kafka itself took 0.6 s for a median write, and librdkafka's queue overflowed before it used the link | Two replicas, and 400 records a second |
| Expecting a group to cross the gap of a restored bucket | It gets `OFFSET_OUT_OF_RANGE` there, as after `abandon-wal`, and with `earliest` reread its partition | The procedure starts the consumers first, with `latest`. A command that acknowledges lost ranges would remove that step |

## Not propagated

Deletions of topics, positions, ACLs and quotas stay on the source. For ACLs, that lets an operator revoke Write there as a fence. The price is that
a revocation of access must be repeated here.

## Migration runs

`bench/migration/run.py` with 1,500 topics. The first three had two replicas, 400 records a second and librdkafka on ten topics, because Kafka could not keep up on a shared machine.

| Run | Load average | Pause | Longest write, Java | librdkafka | Acknowledged | Lost | Repeated |
|---|---|---|---|---|---|---|---|
| 1 | About 130 | 3.0 s | 4.4 s | 5.3 s | 195,205 | 0 | 0 |
| 2 | Up to 75 | 1.6 s | 1.4 s | 1.6 s | 192,727 | 0 | 389 (link-1) |
| 3, with explicit commits | About 20 | 1.5 s | 1.4 s | 1.6 s | 70,996 | 0 | 0 |
| 4, full load, automatic commits | An idle machine | 1.6 s | 1.4 s | 1.4 s | 344,357 | 0 | 0 |

One librdkafka producer at 1,000 records a second waited 52 s for Kafka on the shared machine, so run 4 spreads that load over ten. The segment comparison passed in run 1.
In run 4 it was stopped after 148 s, without a result. It read one partition at a time, each with the object store's latency, and now reads 64.
