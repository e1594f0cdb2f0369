# Deletions that can be undone

**Problem.** The bucket has the only copy. In the adoption review, `retention.ms=168`, typed for 168 hours, destroyed a topic within 3 min 12 s, and a deleted
topic's objects were gone within 4 min 38 s. Six more hours of objects are 3.6% of seven days, and only for what was deleted.

## Records

| Option | Outcome |
|---|---|
| Delay only the deletion of objects, and rebuild the index from footers | Rejected: unuploaded records are gone, and erasure and trims rewrite shared objects |
| Lower `logStartOffset` in the index on a restoration | Rejected: index caches, job results and the gap check all assume that it only rises |
| **Two offsets.** Uploads and jobs follow a retained start, which only rises. Clients see `logStartOffset` | Chosen. Reads, merges, trims and erasure did not change, and hidden records in a WAL are uploaded like any others |

A shortened retention needs two policies at once. The index keeps the longest restorable one, so ordinary expiry continues inside the hidden range, and a second
search finds what the current policy hides. Freezing the retained start was simpler, but would have restored expired records. While a partition with a retention limit has
hidden records, its shard is updated every 5 minutes, because only the root page knows the first visible extent.

Kafka Streams calls DeleteRecords every 30 s, so a topic keeps at most 16 deletions and merges the closest two. In a test of 24 hours at that rate, every record stayed for
6 to 7 hours. The first version listed one call as one deletion for each owner; the independent tester found that confusing, so they were merged by time.
That also merged separate calls ([undo-3](../bugs/undo-3-separate-calls-were-merged.md)), and was removed.

## Topics

| Option | Outcome |
|---|---|
| Upload the tails, remove the partitions, and keep only the index | Rejected. It frees the brokers' memory, but loses producer state, and an open transaction's marker has no destination |
| **Keep the partitions with their owners, closed to all but markers** | Chosen. The cost is that they count against capacity until they are purged |
| Leave group offsets under the topic's name, hidden by their topic id | Rejected: a producer usually re-creates the topic at once, and its consumers' commits overwrite them |
| **Move them to `deleted:NUMBER` in the same group** | Chosen. OffsetFetch also reads that name until they have moved back. Commits [wait for the move](../bugs/engine-2-commits-raced-with-archived-offsets.md) |

Wrong guesses, each found on a running cluster:

- A renamed topic can keep its id. It cannot: [undelete-1](../bugs/undelete-1-renamed-topic-kept-its-id.md).
- Raising the topic's `firstNewProducerId` lets producers continue. It is read only for a new partition: [undelete-2](../bugs/undelete-2-sequence-gap-after-restoration.md).
- Consumer offsets are all the positions there are. Share groups' state was deleted at once; it now waits for the end of the grace period.

librdkafka ignores a leader epoch below one that it has seen, and only a handoff raises one. After a reuse of the name, the restoration therefore moves the partitions. One broker alone cannot.

## Time

The expiry time was the obvious clock, but it steps at `confirm-time` and when the first clocks' interval closes. The leader instead adds its monotonic time to a stored counter, and only while
a deletion is pending. A deletion is stamped at the next reading, so a stale counter cannot shorten its period.

The grace period is in the controllers' state, which a level-2 command sets, and is 0 before that. So no stored command changes its effect. Carrying it in the brokers'
registrations was rejected, because a controller of 0.3.0 would drop the field from its snapshot and then diverge.

Adding six hours to the erasure schedule would have left 1.5 hours of slack. Taking them from the erase delay would have lowered the rate of erasure by a quarter. A block that had a grace period instead
counts as released seven eighths of that period earlier, and a trimmed one the whole period, so the schedule is nearly unchanged. Such objects wait 45 minutes instead of 6 hours for a shared rewrite. The extra rewrites were not measured.

## Settings at run time

They use the entries of Kafka's dynamic broker configs, which were already replicated, ordered and audited. `--broker-logger` keeps Kafka's meaning, one broker until its restart, and `log.levels` is the lasting form.
They are refused before `finish-upgrade`, because 0.3.0 rejects every change to a resource that has an unknown key.
