# followup-8: the reserve for losses made `finish-upgrade` fail

**Found by** the independent check of the fix of [outages-3](outages-3-abandon-wal-failed-while-cluster-entries.md), which caused it for entries within 4 KiB of their limit.

**Cause.** Only losses could use the reserve, and the feature level is an entry too.

**Fix.** `AdmissionRules` lets it use the reserve.

**Tests.** `CommandAdmissionTest.acceptsTheLossOfAWalAfterOtherEntriesHaveReachedTheirLimit` and `findings/followup/full_entries_block_upgrade.py`.
