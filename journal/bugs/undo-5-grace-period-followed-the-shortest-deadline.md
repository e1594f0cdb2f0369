# undo-5, settings-1: the grace period followed the shortest erase deadline that any broker had reported

**State:** fixed.
**Test:** `EraseDelaysTest`, `DeletionTransitionsTest.aShorterEraseDeadlineShortensOnlyLaterDeletions`, `UndeleteTest.refusesAGracePeriodThatTheEraseDeadlineWouldShorten`

**Found by** an independent tester, before any release. Its report calls undo-5 undelete-5.

| Trigger | Effect |
|---|---|
| The deadline is raised, and the brokers restart after the controllers | The former limit applied until the next election, so a deleted topic was gone after 30 s instead of an hour |
| One broker starts with a short deadline. Found by reading | Its first poll made all older deletions final |
| `undelete.grace.ms` is set above a quarter of the deadline at run time | The change succeeded and had no effect |

**Cause.** The leader limited the period to the lowest erase delay of its term.

**Fix.** The limit is the highest delay of the running brokers. It falls only once each of them has reported, and a new leader starts from the stored period. A higher value is refused at run time.
Reading the deadline from the controllers' own settings was rejected, because a deadline that only the brokers' files have would be missed.

The scripts are `undelete-5-raised-grace-period.py` and `settings-1-grace-period-not-extended.py`.

## A broker that runs alone

It still decided the limit, and so made all older deletions final. The leader cannot tell a mistake from an intended change.

Each deletion now stores its own period, which a lower limit leaves alone. A lower `undelete.grace.ms` and a purge are explicit requests, and still shorten it.
So does a cluster's first limit, since the period before it is only a guess. Keeping the former period for all deletions until the older ones had ended was rejected:
the newer ones would have missed an intended deadline.

**Cost.** A deletion from before an intended change has the former deadline, and so has a later one in its topic until then. The format is that of feature level 3, which is unreleased.
