# The first design

## Problem

Ownership must change in milliseconds whatever the backlog, an acknowledgement must take under 20 ms, and a broker must
cost a tenth of Kafka's CPU on traffic where nearly every batch has one record.

## Decided before any code

None of these alternatives was built. The evidence is arithmetic, a Spin model of the handoff, or a measurement of the
other system.

| Chosen | Rejected | Evidence |
|---|---|---|
| A broker of our own that uses Kafka's codecs and group coordinator | A new storage layer inside Kafka | A single Kafka broker without replication already needs 76 CPU s/GB on this traffic |
| A WAL on a block volume | Writing directly to objects | Such systems publish a p99 of 50 to 1,600 ms |
| Sealed tails that stay in the old WAL | Uploading the backlog before reopening | Its time follows the backlog, and is unbounded during an object store outage |
| Standbys attached beforehand | Attaching during the failover | An attachment takes seconds and can hang |
| Ratis behind a recovery gate | Plain Ratis; one fenced volume as the controller's log | The first lost a committed entry after a disk rollback; the second makes one volume a single point of failure |
| A confirming second write | Trusting preempt-and-abort | In the model, a fencer that dies halfway lets an acknowledged write land after the recorded end |
| The source commits a handoff | The target commits | A slow target could keep a healthy partition frozen |
| Everything keyed by leader epoch | Keyed by partition | In the model, messages of an old attempt were taken for the new one |
| Coordinator state as partition state | Loading it from the log | Commits are scattered through the whole backlog |

## Changed while building

These also rest on reasoning, not on a measured alternative.

- **One volume per WAL, never reused.** The plan returned volumes to a pool, which needs proof that no write of the old
  holder can still arrive. Deleting the volume removes that case, and costs a create and three attachments per WAL.
- **Brokers poll state, not events.** An update says how things are, so a missed update and a restarted controller are
  the normal path. The price: an attempt can begin and end between two updates, so a target checks its incoming tails once
  a second. Sending each broker only its own tails caused the first crash that a real run found: a recoverer had a stale
  copy of the tails of the WAL that it had just been given.
- **One lock instead of one owner thread per partition.** A Produce request has batches for many partitions, so sharding
  would mean a thread handoff per batch. See [data-path.md](data-path.md) for what a second thread costs.
- **Producer state is on the heap,** as one `int[]` per partition with 84 bytes per producer. It has no object per
  producer and needs no allocator, which was the purpose of the planned off-heap table.
- **A read of a sealed tail always uses RPC,** even when the holder is the same broker, so there is one path.

The WAL's layout is in [wal-layout.md](wal-layout.md).
