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
bytes, and every version of the object has all live blocks. One gap remains: a worker that is paused for hours between
its read and its PUT could bring back blocks that a later erasure removed.

The usage table first had no way to tell dead blocks from the footer, so rows gained released bytes. Recording the
released positions instead would have doubled the controller's state. The job derives them from the footer and each
partition's first extent, and reads index pages only if that does not explain the live bytes.

## Repair

The same rewrite lets `history repair` put a rebuilt page at its old location while the cluster runs. Footers list every
extent, but also obsolete copies from merges, repeated uploads and key compaction. Taking the newest copy failed all five
test cases with a repeated upload. The repair now takes the blocks that an object's live bytes force, then those that are
the only copy of an offset, and guesses last. With all 32 usage tables lost, the guess still failed, so a second pass
prefers the oldest copy. A page is written only if its offsets, sizes and counts match.
