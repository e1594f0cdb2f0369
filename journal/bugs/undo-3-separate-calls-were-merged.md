# undo-3: undoing one DeleteRecords also undid an earlier one

**State:** fixed, by removing the merge.
**Test:** `DeletionTransitionsTest.undoingADeletionKeepsASimultaneousOneInAnotherPartition`

**Found by** an independent tester, before any release. Its report calls it undelete-3, an id that the journal already had.
Two calls on different partitions, 12 s apart, became one deletion, so undoing the mistaken one restored the records of the intended one.

**Cause.** One call reaches each owner separately, and nothing identifies it. Deletions within 5 s were taken for one call, on a clock that ticks every 10 s.

**Fix.** Each command is a deletion. A shorter window would still merge two calls. One call is now listed once for each owner, and its first id undoes all of them. The script is `undelete-3-merged-calls.py`.
