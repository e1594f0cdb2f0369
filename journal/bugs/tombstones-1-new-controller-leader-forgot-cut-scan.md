# tombstones-1: a new controller leader forgot a cut, and a scan kept a deleted key

**Found by** the independent check of the fix of [witness-4](witness-4-scan-cut-off-owner-received-deleted.md). After a cut of 98 s, the controller restarted twice.

**Cause.** A broker reported only its latest outage, so the restart's short one replaced the cut.

**Fix.** It reports all that it remembers, which are the last 64.

**Cost.** Up to about 800 bytes in each exchange of the time.

**Tests.** `JobTimeCheckTest.learnsOfAnOutageThatAShorterOneFollowed`, which failed before the fix, and `findings/tombstones/scan_misses_tombstone.py`.
