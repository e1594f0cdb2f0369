# witness-3: deleting an unrelated topic rewinds a group

**State:** fixed.
**Test:** That of ledger-2

It stays open, and no change was tried.

**Found by** the independent record of the core. A consumer started at offset 0 instead of its committed 10.

**Cause.** It is the remainder of [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md). A new topic's first leader epoch exceeds those of the deleted topics whose names have the same 16-bit hash,
so a commit with epoch 0 looks like a position in a predecessor.

**Why it stays.** The controllers store only the hash, so nothing tells a collision from a re-creation. Trusting the offset would skip records of a re-created topic, while this repeats some.
Storing the names would make the state grow with every deleted topic, and would change the result of stored commands.

**Test.** `findings/witness/unrelated_deletion_rewinds_group.py`. CI runs the script of ledger-2.

Topics that are created at feature level 2 never have epoch 0, so a collision between them no longer matters. See [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md).
