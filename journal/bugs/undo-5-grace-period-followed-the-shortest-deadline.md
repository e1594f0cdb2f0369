# undo-5, settings-1: the grace period followed the shortest erase deadline that any broker had reported

**State:** fixed.
**Test:** `EraseDelaysTest`, `UndeleteTest.refusesAGracePeriodThatTheEraseDeadlineWouldShorten`

**Found by** an independent tester, before any release. Its report calls undo-5 undelete-5.

| Trigger | Effect |
|---|---|
| The deadline is raised, and the brokers restart after the controllers | The former limit applied until the next election, so a deleted topic was gone after 30 s instead of an hour |
| One broker starts with a short deadline. Found by reading | Its first poll made all older deletions final |
| `undelete.grace.ms` is set above a quarter of the deadline at run time | The change succeeded and had no effect |

**Cause.** The leader limited the period to the lowest erase delay of its term.

**Fix.** The limit is the highest delay of the running brokers. It falls only once each of them has reported, and a new leader starts from the stored period. A higher value is refused at run time.
Reading the deadline from the controllers' own settings was rejected, because a deadline that only the brokers' files have would be missed. A broker that runs alone still decides the limit.

The scripts are `undelete-5-raised-grace-period.py` and `settings-1-grace-period-not-extended.py`.
