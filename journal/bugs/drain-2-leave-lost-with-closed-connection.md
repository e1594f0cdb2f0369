# drain-2: a Java member's leave is lost when a drained broker closes its connection

**State:** client defect; see the proof below.
**Expected-to-fail test:** `system-tests/scripts/scenarios/leave_in_drain.py`

**Found by** the final check, after the fix of [drain-1](drain-1-java-member-leave-refused.md). Of 72 Java members that closed within
4 s of the start of their cluster's drain, one stayed in its group, in each of two runs. Without the drain, none did. Nothing is lost, but that member's partitions are not read until its session of 45 s ends.

**Cause.** The drained broker closed the idle connection to the former coordinator at most 36 ms before the member began to close. The client failed the leave without finding
the new coordinator first, and does not repeat a leave.

```sh
.tools/python/bin/python system-tests/scripts/scenarios/leave_in_drain.py ./tidelog 14000 /tmp/leave   # --control omits the drain
```

It depends on timing. No fix was tried: the broker must close that connection at some time. Coordinators stay on brokers that scaling does not remove, so a resize is not
expected to trigger it, but a rolling restart does.

**Why no response helps.** No response redirects a member to another coordinator. The Java client first forgets its coordinator, after `NOT_COORDINATOR` or a disconnect, and then sends FindCoordinator.
A `close()` between the two sends no leave, so no broker receives anything. A broker that exits must put each member through that state once, and can only choose when.
Kafka's coordinator does the same at each change, and also refuses the leaves that Tidelog forwards. In the classes of 4.4.0, `shouldSendLeaveGroupRequest` requires a known coordinator, and `CoordinatorRequestManager` sends no lookup once it is closing.
