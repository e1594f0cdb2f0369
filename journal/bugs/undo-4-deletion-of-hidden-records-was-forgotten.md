# undo-4: an acknowledged DeleteRecords of hidden records was forgotten

**State:** fixed.
**Test:** `UndeleteTest.listsADeletionOfRecordsThatAreAlreadyHidden`, `DeletionTransitionsTest.aDeletionOfHiddenRecordsIsListedOnceAndBecomesFinal`, `CommandAuditorTest.storesTheLimitsThatAnUndoWritesAndADeletionOfHiddenRecords`

**Found by** an independent tester, before any release. Its report calls it undelete-4.
A mistaken retention hid offsets 0 to 99, and DeleteRecords below offset 60 succeeded. `undelete` restored all 100, and neither the listing nor the audit log had that call.

**Cause.** The broker and the controller compared the offset with the visible start instead of the retained one.

**Fix.** Such a call is a deletion like any other: it is listed and audited, and `undelete` asks for `--id`. A repeat of the partition's latest call adds none.
An undo of the earlier deletion still undoes the later ones, so the operator repeats an intended one. `undelete-4-unrecorded-deletion.py` now shows both deletions and the audit event, and stops at the refusal without `--id`.
