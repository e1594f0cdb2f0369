# Erasure and index repair

## Problem

Objects mix topics and were never rewritten, so the bytes of a deleted topic stayed for as long as their neighbors did.

## Options

| Option | Cost | Verdict |
|---|---|---|
| One object per topic | Up to 333 PUTs per flush instead of 5 | Breaks the request budget, and does not help DeleteRecords |
| Encrypt each topic and delete its key | No I/O | Covers neither DeleteRecords nor retention, frees no space, and keys live on in backups |
| Copy the live extents to a new object | One object has about 80 partitions in all 32 shards, so each copy rewrites that many leaf pages | Needs reservations across shards |
| Overwrite the object with the dead blocks zeroed | No index change | Frees no space |
| Overwrite it with the dead blocks cut out | No index change; three more GETs on a reader's first access | Chosen |

The last option is safe because a block's checksum covers its position. A reader with a stale layout cannot accept wrong
bytes, and every version of the object has all live blocks. 

The usage table first had no way to tell dead blocks from the footer, so rows gained released bytes. Recording the
released positions instead would have doubled the controller's state. The job derives them from the footer and each
partition's first extent, and reads index pages only if that does not explain the live bytes.

## Repair

The same rewrite lets `history repair` put a rebuilt page at its old location while the cluster runs. Footers list every
extent, but also obsolete copies from merges, repeated uploads and key compaction. Taking the newest copy failed all five
test cases with a repeated upload. The repair now takes the blocks that an object's live bytes force, then those that are
the only copy of an offset, and guesses last. With all 32 usage tables lost, the guess still failed, so a second pass
prefers the oldest copy. A page is written only if its offsets, sizes and counts match.

## Keeping the deadline

The first version could miss the deadline in these ways.

| Cause | Fix |
|---|---|
| Each shard rewrote one object at a time: 4 TB an hour by calculation, whatever the fleet | 8 groups for each shard, which any broker takes. A job derives its concurrency from the remaining time |
| Erasure shared a slot with key compaction | Its own slot |
| A skipped job waited up to 32 hours | At most 90 minutes |
| A worker that paused between its read and its PUT could restore blocks that a later job had erased | `If-Match`, for one more GET |
| An index update released at most 50,000 objects and then waited 5 minutes | A truncated update is due again at once |
| A trim skipped a partition that key compaction or a merge had reserved, and the next came 6 hours later | Key compaction trims too, an incomplete trim is repeated, and trims are 90 minutes apart |

Groups made small backlogs slower, which the simulation with 3,000 objects hid. On a real broker with 45 objects and a
deadline of 48 s, each group had one object, and the broker rewrote 35 MB/s. Urgent groups now run 8 at a time.

A separate memory budget for the rewrites was dropped: with the cold cache it could exceed the direct memory.

Server-side copies (`UploadPartCopy`) were not built. Parts need 5 MiB, and a compressed object has about 20 MB, so
a few holes would send most bytes through the broker anyway. Any rate is finite, so a late erasure is reported.

## Two old versions in a MinIO bucket

A run of `HistoryLifecycleTest` on a versioned bucket left two old versions. MinIO's request trace showed that both belong to
one live object, which the test itself overwrites to corrupt it and then to restore it. Tidelog had left none.

The search found two real gaps by reading. A worker learned that the bucket is versioned only from its own PUT, so one that
repeated a crashed erasure, with nothing left to rewrite, kept the old version. GET responses now count too. And a crash
between a delete marker and the deletion of the versions hid an orphan from every later listing. Versions are now deleted
without a marker.
