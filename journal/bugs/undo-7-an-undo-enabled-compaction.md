# undo-7: `undelete` enabled compaction without saying so

**State:** fixed.
**Test:** `DeletionTransitionsTest.anUndoNeverEnablesCompactionAndKeepsALongerRetention`, `CommandAuditorTest.storesTheLimitsThatAnUndoWritesAndADeletionOfHiddenRecords`

**Found by** an independent tester, before any release. Its report calls it undelete-7.
A mistaken `cleanup.policy=compact` was corrected to `delete`, which counts as a shortened retention. An undo wrote `compact` again, and compaction removed 99 of 100 records for good.

**Cause.** The undo restored the previous policy, which can remove more than the current one.

**Fix.** It only raises `retention.ms` and `retention.bytes`, in that case to -1, and prints them. The audit log has each with its old and new value. Naming the policy in the output was rejected,
because the records would still be lost. The script is `undelete-7-policy-restored-silently.py`.
