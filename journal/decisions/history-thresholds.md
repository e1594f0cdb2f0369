# Thresholds of the history and of administrative changes

The manual gives the invariants. These are the values behind them in release 0.4.0.

## Uploads

A burst would take the network and the cores from the WAL's writes. A flush is therefore spread evenly over two thirds of the
time in which the next one fills, which is about 1.5 times the ingest rate and at least 8 MiB/s. The kernel paces the packets of each PUT,
and compression proceeds in steps of 2 MiB.

| Situation | Rate of the upload |
|---|---|
| The next flush is three quarters full | Four times the ingest rate, and at least 96 MiB/s |
| A retired or recovered WAL | 96 MiB/s |
| The broker drains, or its WAL has room for less than one hot cache | No limit |

A backlog that has left the hot cache is read from the volume into off-heap memory, while the previous flush is uploaded. The flushes of a fast writer
borrow up to half of the hot cache for that. The volume's throughput must cover both the writes and those reads.

A PUT that pauses three times as long as recent ones did, and for at least 0.75 s, is repeated without waiting for `object.timeout.ms`.

Compression runs on the history's worker threads. Once a flush has taken two thirds of the time in which the next one fills, its
remaining objects stay plain, so that compression cannot fill the WAL. A flush that starts behind a backlog is not
compressed at all. `history.compression.enabled=false` turns it off.

## Timestamps and the first clocks

| Time | Used for | Source |
|---|---|---|
| Expiry time | Expiry of records, tombstones, offsets and transactional ids, and the schedules of jobs, including erasure | It starts from the first clocks, and then advances with the leader's monotonic clock. The leader stores it every 10 s |
| Timestamps | `LogAppendTime`, offset commits, the times of transactions, and tombstones' horizons | The median of the nodes' wall clocks, preferring those within an hour of the expiry time. Never earlier than the expiry time |

When the first topic is created, or at an upgrade from 0.3.0, the controllers store an interval from the earliest to the latest clock.
Its start is the expiry time, and no timestamp is before its end. A clock is left out only if a majority on at least two machines contradicts it.
That takes two clocks, or three if any node has a default `host.id`. Three or more nodes on one machine must therefore share a `host.id`.

## Key compaction

A partition is due when one of these holds for its uploaded, uncompacted part:

- Its oldest record will exceed `max.compaction.lag.ms` within two polls (30 s), by its timestamp or by the time of its append. The upload
  and the next poll take up to 45 s, so a shorter lag needs a shorter `flush.interval.ms` and `history.poll.interval.ms`.
- It is at least `min.cleanable.dirty.ratio` of the partition, and has 4 MiB (or `segment.bytes`, if less) or is older
  than `segment.ms`. Below 32 MiB, such passes are at least `history.index.interval.ms` (5 minutes) apart.

A scan can receive a deleted key's value until a pass is committed, so `delete.retention.ms` counts from 5 s after that pass's
deadline. The deadline allows `history.index.interval.ms` (at least 5 s, at most 5 minutes) and 1 s for each 5 MB of the partition.
The controller leader refuses a later result, and each failure adds that much time to the next attempt.
A broker keeps its index while it reaches no controller leader, so no horizon expires while a running broker is silent. For `delete.retention.ms`
afterwards, horizons are extended by that outage and half of `history.delete.delay.ms`. An election counts as such an outage.
An outage of up to 5 s is not noticed, so every horizon is extended as if by one: by 35 s with the defaults.
The controllers store the outages with the expiry time. Beyond 64 periods, adjacent ones are merged, and the time between them counts as an outage.

## Cold reads

- For a consumer that reads in sequence, it reads up to 96 extents ahead. They stay compressed in the cold cache, within
  that consumer's share of `cache.cold.bytes`.
- A request of up to 8 MiB also reads the neighboring extents that the consumers of other partitions will need soon. Partitions of a
  similar rate are neighbors in an object, and a replay advances through them together.
- It repeats a slow read on another connection, for at most one read in 20.

A read reserves the size of its result, as the index gives it, before it requests the extent. A fetch session runs up to 256 reads
of objects, for up to twice its response size. Retries of failed reads have a separate share, and reads of WALs a separate
budget, so neither a missing object nor an outage stops other partitions. A throttled consumer starts no read.

A Fetch continues its reads until it has `min.bytes`. It returns less at the limit of 2 MiB of cold records, or while half
of the broker's memory for these reads is in use.

Timestamp lookups and consumers' reads alternate at the object store, so neither can starve the other. The broker drops the
queued reads of a request that has timed out. Some clients start a replay by looking up the same timestamp in one partition
after another. The broker detects this, and searches the topic's other partitions in advance, and from the second topic on
those of other topics too.

## Conflicts of administrative commands

| Command | Conflicts with a change to |
|---|---|
| Create a topic | A topic of that name, where `.` equals `_`, or the topic defaults |
| Alter a topic's configs | That topic, including its creation, or the topic defaults |
| Add partitions, or delete a topic | That topic, including its creation |
| Reassign partitions | The reassignments of that topic |
| Alter a broker's or a group's configs | Any config of that broker or group |
| Change an ACL, a credential or a quota | That entry |
| Drain a broker, or cancel its drain | That broker's drain or registration |
| Abandon a WAL | That WAL's recovered end |
