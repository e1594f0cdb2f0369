# An independent check of the promises

The log's core, producer expiry, history and the controllers' mirror were rewritten after `8e5387d`, and the fault test
changed with them. A model that wrote none of that code therefore checked the promises with its own recorder and checker,
read the new core, and reviewed the changes to the tests. Those programs share no code with the project and are not part of it.

## Promises

| Promise | Check |
|---|---|
| An acknowledged write is never lost or moved, and a fenced broker's writes are not merged | Each acknowledgement and each read agrees with a final read in offset, key, timestamp and checksum |
| Offsets are dense and ordered, and retries create no duplicate | No gap without transactions or compaction, no id twice, each producer's order, and real-time order |
| Consumers see nothing past the committed end, and never skip or rewind | Each read record is in the final log, and each poll continues at its position |
| Committed positions survive | No OffsetFetch returns less than an earlier acknowledged commit, or a position that was never submitted |
| A move delays a request by at most 5 s and drops none | The slowest send in a run with only moves, drains and restarts |
| A move copies no history | The object store's GET and PUT counts during four moves of a partition with 192 MiB in objects |
| Transactions are atomic and invisible until committed | `read_committed` gets all records of a commit, and none before it began |
| Key compaction keeps each key's last value, and no deleted key returns | The final table equals the table of all committed sends |
| Records are deleted only on request, and stay deleted | Each earliest offset lies between the confirmed and the requested deletions |
| Offset lookups are right | The latest offset exceeds all that clients saw, and a timestamp finds its first record |
| `LogAppendTime` never decreases under one leader | Neighboring records of one leader epoch |
| A batch that gets `NOT_LEADER_OR_FOLLOWER` is not stored | A producer without retries |
| Clients resume after the faults | Every writer finishes within 90 s |

Security, quotas, real storage back ends, network partitions and power loss were not checked.

## Method

Java 4.4 and librdkafka 2.14.1 clients wrote 438 partitions on four brokers and three controllers. The producers were
idempotent, transactional, non-retrying, short-lived, or idle for 65 to 100 s. Partitions, including the coordinators',
moved throughout. Faults ran one after another:

- Kill one, two or all brokers, or the volume service. Pause brokers and controllers. Restart, drain and scale brokers.
- Kill or wipe a controller. Wipe and restore all controllers, also with all brokers dead and during an object store outage.
- Damage, lose or delay object requests and volume writes.

| Commit | Configuration | Faults | Acknowledged | Reads | Violations |
|---|---|---|---|---|---|
| `45f7dd1` | Small | 13 | 456,307 | 1,539,142 | 0 |
| `45f7dd1` | Large, forced migration | 18 | 634,400 | 2,103,907 | 0 |
| `d4263f0` | Upgrade from `8e5387d` under load | 9 | 420,792 | 1,419,523 | See below |
| `d4263f0` | Only moves, drains and restarts | 5 | 299,825 | 1,057,914 | 0; the slowest send took 1.9 s |
| `4015d3c` | Default intervals, forced migration | 20 | 895,778 | 3,083,004 | 0 |
| `bbb6b35` | Small | 16 | 619,671 | 2,043,827 | 0 |
| `7897861` | Large | 19 | 755,370 | 2,517,794 | 0 |

*Small* has a 128 MiB WAL, an 8 MiB hot cache, a flush every 1.5 s and no enforced reservations. *Large* has batches of
10 to 30 MB and a 64 MiB hot cache. Both expire producers after 60 s. *Forced migration* replaces `LoopBalancer` with one
that moves connections every 250 ms, and turns on Netty's sampling leak detector, which reported nothing. Separately,
batches of 64 MiB were read back after a move, a takeover and an upload.

The upgrade run lost nothing, but had two kinds of report. `LogAppendTime` decreased 951 times, all before the old release
stopped. The transactional librdkafka producer hung, which left 7 stored records without a callback and 6 apparent skips
at their offsets. That matches its known hang in `send_offsets_to_transaction()`, but no stack was recorded.

The checker had one wrong rule: it reported 297 timestamp lookups that returned a transaction marker's offset. It now
accepts an offset without a record if its timestamp matches and no earlier record does. A deliberately damaged record of
one run produced 13 kinds of violation.

## Findings

The fault runs found neither of the first two defects. Both came from reading, and were then reproduced.

| Finding | Status |
|---|---|
| With default settings, 261,994 aborted transactions filled a partition's producer budget. It then refused every transaction and new producer, and had not recovered after 100 s, because only eviction from the hot cache released them | Fixed in `b3cca51`; 340,748 aborts then had no refusal |
| A cold read that a `read_uncommitted` Fetch started was served to a `read_committed` Fetch on the same connection, with a record of an open transaction | Fixed in `bbbb15b`, and checked again |
| A connection that closed between two network loops never released its memory (by reading) | Reported fixed; never reproduced |
| One damaged read of a WAL's last frame ended the recovery there (by reading) | `9d4c7cc` reads it twice |
| After `abandon-wal`, a consumer at the first lost offset skips the range without an error, even with `auto.offset.reset=error`. One further inside gets the error | [Fixed](../decisions/lost-ranges.md) after this check |
| In two runs, broker faults of the test suspended a key compaction or a merge, which then waited for an hour | `2182ee79` shortened the first wait to one index interval |
| librdkafka reported offset -1 for 4 sends, each stored once | Documented |

## The defects of 0.1.0

These no longer occurred: the lost and the reordered first batch after an expiry, the write to a deleted topic, the fatal
error of an idempotent producer after a re-creation, the stall after `purge()`, the deleted topic's offset, the returning
key, the transactions of an abandoned WAL, the damaged upload, retention by one clock that is 13 minutes wrong, the
flipped bit in a controller's log, the second cluster, the restore beside a live cluster, the successful drain of a dead
broker, and the deletion of foreign keys.

These were not observed either way:

- Eviction at a full producer budget. The old reproduction stores no duplicate, but no longer causes an eviction.
- A transactional librdkafka producer across a topic's re-creation, and a range that no extent covers.
- An exception during an append, a detach that drops the reservation, and two processes on one host.
- The repair of an index page with extents. Only a nearly empty root object was damaged and repaired.
- A cluster of mixed versions, and the fault test's runs of 1,000 faults.

## Changes to the tests

| Change | Verdict |
|---|---|
| `7ea2803` did not damage frames whose confirmation is unrecorded | Weaker. `9d4c7cc` damages them again and fixes the expected end. Stored damage to a broker's last 20 ms still truncates silently, which the test of `8e5387d` forbade. After this check, `f5d602b` fixed that and removed the exemption |
| `a58ade4` refreshed the transactional librdkafka producer's metadata every 500 ms | Weaker: it hid stalls on stale metadata. `473a2ab` restored the default for that producer |
| `e87ccec` extended every progress timeout after a full budget | Weaker. `473a2ab` limits it to new producers |
| `274c281` tolerated a fatal error after `purge()` | Weaker. `473a2ab` requires a fault or a timeout; during one, a wrong sequence error to that producer still passes |
| `274c281` and `18e7811` changed the `load` profile: 4 light producers instead of 8 stock ones, and no retention | Stricter on loss. Weaker in that this load never meets retention, and a consumer may lag by over 180 s |
| `MaintenanceTest` allows twice the idle queries | A weaker bound on cost, but on no promise |
| `473a2ab` infers the offset of a deleted record that was acknowledged with -1 | As strict as the clients' trace allows |
| `8dc455a`, `48f0df5`, `7fc12ea`, `bbb6b35`, the shared client layer and the renames | As strict |
| The simulation's erased first batch, `UnknownVariant`, the offsets in `StoredClusterTest`, the aged WAL of 1 MiB, and `cc1adf0` | Accepted: each follows a deliberate change or removes a state that the product or a real client cannot have |

## A second check, from `e2a3fc57` to `2308896e`

A model that wrote none of these commits repeated the check. It added 600 partitions with single-record batches, each compared
by id, offset, order and content, and a record that survives a power loss. No run lost, moved, duplicated or reordered an
acknowledged record. A damaged copy of that load's log produced six kinds of violation in each run.

| Commit | Configuration | Median added batches/s | Faults | Acknowledged | Reads | Reports |
|---|---|---|---|---|---|---|
| `4449ab45` | Small, forced migration | 13,986 | 18 | 3,915,243 | 8,769,400 | librdkafka hung |
| `a1ec194d` | Large, forced migration | 14,001 | 15 | 3,385,118 | 7,509,196 | librdkafka hung |
| `29a661f5` | Small, forced migration, 60,000 offered | 19,894 | 5 | 4,142,428 | 8,609,154 | 0 |
| `2308896e` | Small, two power losses of all nodes | 7,398 after the second | 12 | 1,944,722 | 4,372,373 | Two groups did not resume |
| `2308896e` | Large | 41,811 | 9 | 8,559,088 | 17,646,773 | 0 |
| `2308896e` | 341 reassignments and one drain | 11,957 | 1 | 658,253 | 1,436,737 | 0; the slowest send took 3.0 s |

The last four shared 8 cores with their clients, and the first three of them saturated those. The slowest send of the added load
under faults took 48 s. Only forced migration is known to have used several network threads. Security, quotas, real storage
back ends, network partitions and the erase deadline were not checked.

- **The hangs** were in `send_offsets_to_transaction()`, once after only a pause. In the first run, the sends without a callback
  also appeared as 2 unknown values and 2 skips. [librdkafka's report](https://github.com/confluentinc/librdkafka/issues/5511)
  names a cached coordinator that leaves Metadata, so a drain may cause it too. The runs with debug logs did not hang.
- **The groups** read nothing after the first power loss, which also ended their members. The run ended about 60 s after the
  second restart, and coordinators kept moving, which restarts the wait of 45 s for a departed member. That cause is inferred.
  In a separate test that killed all nodes and members, both protocols resumed at their committed positions after 44 and 45 s.
- **Moves copy no history.** During three moves of a partition of 200 MB, the object service read 2 KB. A consumer then made it read 200 MB.
- **A lost range** gave librdkafka an error at and just before its start, and `earliest` continued after it. No uncommitted record was read.

| Finding | Status |
|---|---|
| After `36710599`, a paused former owner answered a timestamp lookup with offset 0, although its successor had confirmed a log start of 5. Found by reading, and reproduced | Fixed in `bf826314`. Of 11 repetitions, one got `NOT_LEADER_OR_FOLLOWER` and ten a closed connection |
| The warm-up's unauthenticated loopback listeners had the memory limits of a whole broker (by reading) | Limited in `8bb24be8`; still unauthenticated |
| The address space holder could outlive a broker that ended before `accept`, and a lost WAL's followed volume stayed open (by reading) | `a1ec194d` closes the volume and shortens that window |
| The leak detector twice reported a shared read buffer, each time within 3 s of a warm-up's end | Open. One warm-up left 5 MiB of direct memory, and three left 13 MiB |
| The holder blocked `SIGSEGV`, which could kill a starting broker | The reading missed it, and CI found it. Fixed in `c81fb444` |

| Change to a test | Verdict |
|---|---|
| `ed034d89`, `07b7bf66` and `a7ef485b` merged the load generators and verifiers | As strict. Every test of a damaged trace remains, and the checker imports no other package of the project |
| `WalRecoveryFuzzTest`, against `8e5387d` | Stricter: it exempts no frame, and adds the last frames and followers |
| `BacklogTakeoverTest` allows 4,096 more bytes | Accepted: that is the second read of the last block, whatever the backlog |
| `533b892d` gave the purging producer a timeout of 10 s | Stricter without faults; it times out less often during them |
| `d81f618b` counts the budget's idle minute from the clients' start | Accepted: promise 5 does not cover a full budget |
| `fbf229da` tolerated every sequence error after one stall | Weaker. `4ec06738` ends the tolerance when the queue is empty |
| `9d1f0aac` subtracted one sample of idle traffic from a move's | Weaker: a burst could hide a copy. `4ec06738` takes the lowest of three |
| `9b845dff` subtracts maintenance reads from a move's traffic | Weaker: it trusts the broker's counter, and would miss a copy made by a maintenance job |
| `d26f7fe3` and `7d3c3368` skip the aged run and quarter the rate below four cores | Weaker on such machines only |
| `TimestampLookupTest` allowed 750 reads instead of 250 | A weaker bound on cost. `bf826314` ties it to the reads in flight |
