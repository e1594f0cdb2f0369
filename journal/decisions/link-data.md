# A link's records: the copy, the relay and producer ids

**Problem.** A migration with MirrorMaker 2 changed offsets, stopped producers for 537 s, and made Flink repeat 326 records. The copy has to
keep offsets and batches, survive moves and kills on both sides, and cost the main job nothing. [link-control.md](link-control.md) covers the commands.

## Storing the source's epoch

Detecting a truncation needs the source's epoch of the last batch, also after a takeover. The WAL needs the batch's own epoch field to find its tail.

| Option | Verdict |
|---|---|
| In the controller | 40,000 commands for each rolling restart of the source, and not atomic with the batch |
| Only in the partition's snapshot | Stale after a crash. An old epoch reports a truncation that never happened |
| Fetch the last batch again and compare it | Compaction and retention change it |
| **In the entry's optional digest** | Chosen. Recovery, descriptors and handoff already carry those 8 bytes, and `WalAppender` did not change |

A batch that fills a gap carries the epoch of the batch behind it. With the previous one, a move between the two appends would report a false truncation.

The regular path has no test for a link: a linked partition never enables its row, so its batches take the existing slow path. What remains is
one comparison of the producer id in the validator. This was not measured separately.

## When a relayed write is acknowledged

| Option | Verdict |
|---|---|
| At the source's acknowledgement | Wrong: a paused former owner acknowledges a batch that reaches the source after the promotion |
| Always after its copy | Safe, but no write succeeds during a backfill of days |
| After a fence check | Safe for a promotion. A forced one loses the newest acknowledged records |
| **After its copy if that is current, else after a fence check** | Chosen. After a move, a query of the controller replaces the fence check, so that the move causes no error |

On a host with a load average of 70, the median acknowledgement was 30 to 32 ms at Kafka (through a proxy) and 46 to 51 ms through the relay, in one run.
No quiet measurement exists.

**Found by the simulation, in 2 of 400 seeds:** Kafka accepts any sequence of an unknown producer. The first version held such a batch back for three
rounds, as the log does, but then answered with a plain success, from which librdkafka infers that its earlier batch is stored. The relay now also reports
whether the source has the producer's sequence 0.

**Found by a later seed:** during a move, a producer had six batches acknowledged behind one whose response was lost. Kafka remembers five, and refused the retry as
out of order, after which Java would send it again in a new epoch. The relay now looks such a batch up in the copy. While the copy lags, a sequence error is retriable, so a real gap lasts until the client's delivery timeout.

## Producer ids

The first design raised the counter by 2^40 at the link's creation, and refused lower ids on linked topics. It failed in three ways:

- Every broker has a cached block, and so refused its own new producers (27 of 40 seeds).
- Those blocks cover all of Kafka's ids, so a running producer could never follow a redirected address.
- Two Tidelog clusters both continued at 2^40, and a failback dropped an acknowledged record as a duplicate.

Each cluster now starts at 2^48 plus 52 bits of its id's hash. A probe of the source would need a write permission, and a busy Tidelog
reserves 2^40 ids in a day. The broker asks for that range in its command: a jump in every allocation broke 37 tests that use the counter.

## Wrong guesses

- The check for missed tombstones first used the wall clock, whose jump would have stopped a topic for good. It uses the partition's own time.
- Failing at any lag above `delete.retention.ms` would stop every backfill of a topic with a value of milliseconds, hence the floor of 10 minutes.
- Forgetting every producer with old timestamps, as Kafka does, would duplicate a retry of a replay across the promotion. It happens only under memory pressure.
- Kafka's SASL client allocates any response size, and so does its plain client by default. A TLS alert reads as 350 MB, which would end a broker.
- Kafka reads a Fetch response's high watermark before its records, so a batch above it is no error.

## Redirected clients

Java 4.4 and librdkafka 2.14 producers and consumers ran against Kafka through a proxy, which was then pointed at Tidelog while the link was paused.
Both producers continued without an error, a loss or a duplicate in two runs, one of them through a promotion (11,192 records, a pause of 1.2 s). So did librdkafka's consumer.
In one of the two runs, Java's consumer stopped reading one partition. The proxy was also Kafka's advertised broker 1, and Tidelog's broker 0 counted 358
OffsetForLeaderEpoch requests for a partition of broker 1. The likely cause is a connection to the old address that the client opened during its
rebootstrap and kept as node 1. That was not confirmed against Kafka, and no workaround was tried. The manual says to redirect only the bootstrap address.

## Backfill

The target was 200 MB/s for each broker, at half of MirrorMaker 2's CPU. [The figures](../../docs/internals/link-internals.md#backfill-speed) meet the rate everywhere. They meet the CPU
with large or compressed batches, and **miss it for the fleet shape** (0.58 and 0.63 of MirrorMaker's process), although the broker also does the work of MirrorMaker's target.
Three rounds ran, and the first one's output was cut off. Its copies passed a replay that verifies every record.

A profile of the fleet shape on an overloaded host, over about 3 GB, gave: the JIT compilers 32%, the log thread 17%, the upload's compression and checks 16%, the link's thread 13%.
It also showed Netty zeroing each response above 1 MiB (5% of the link's thread), so those buffers are now reused; the gain was not measured alone.
Untried: a flat append for regular copied batches, as Produce has, and a run long enough to amortize the compilers.
