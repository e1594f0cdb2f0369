# engine-4: later records with old timestamps made a DeleteRecords final at once

**State:** fixed.
**Test:** `DeletionTransitionsTest.recordsThatExpireBehindHiddenOnesAreRestoredWithThem`, `recordsThatExpireBehindHiddenOnesDoNotJoinAnEarlierDeletion`

**Found by** an independent tester, before any release. DeleteRecords hid 400 new records, and the next extent had only timestamps beyond `retention.ms`. `undelete` then restored 0 of 800 records.

**Cause.** That extent expired because it had become the first visible one. No deletion had shortened the retention, so its expiry raised the retained start, over the hidden records too.
With an earlier shortened retention, the range joined that deletion and became final with it, which was the same mistake.

**Fix.** An expired range joins the partition's latest deletion of either kind. The script is `late-record-makes-deletion-final.py`.
