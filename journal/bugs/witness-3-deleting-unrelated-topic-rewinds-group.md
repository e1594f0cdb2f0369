# witness-3: deleting an unrelated topic rewinds a group

**State:** open. The skip is fixed: see [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md) and [witness-3](witness-3-deleting-unrelated-topic-rewinds-group.md).
**Expected-to-fail test:** `findings/ledger/epoch_zero_commit_skips_records.py`

It stays open, and no change was tried.

**Found by** the independent record of the core. A consumer started at offset 0 instead of its committed 10.

**Cause.** It is the remainder of [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md). A new topic's first leader epoch exceeds those of the deleted topics whose names have the same 16-bit hash,
so a commit with epoch 0 looks like a position in a predecessor.

**Why it stays.** The controllers store only the hash, so nothing tells a collision from a re-creation. Trusting the offset would skip records of a re-created topic, while this repeats some.
Storing the names would make the state grow with every deleted topic, and would change the result of stored commands.

**Test.** `findings/witness/unrelated_deletion_rewinds_group.py`. CI runs the script of ledger-2.
