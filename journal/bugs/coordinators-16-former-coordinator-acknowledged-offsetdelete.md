# coordinators-16: a former coordinator acknowledged an OffsetDelete

**Found by** the independent test of the coordinators. A paused broker was taken over, and when it resumed, it confirmed the
deletion of an offset that only its successor had.

**Cause.** An operation that writes no record never meets the fence, and only reads confirmed their ownership.

**Fix.** `GroupService.callShard` confirms every result, so refusals of commits and heartbeats, LeaveGroup, JoinGroup and SyncGroup are
covered too. `GroupResponses` exempts successful commits, which their write confirms, and successful heartbeats.

The review also names a fenced broker's empty ListGroups. That is unchanged: a listing covers one broker's groups, and it has none.

**Cost.** Those answers wait for one more commit of the WAL, a few milliseconds.

**Test.** `GroupCoordinatorTest.aFormerCoordinatorGivesNoAnswerFromItsOldState`.
