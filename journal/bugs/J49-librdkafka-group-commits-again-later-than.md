# J49: a librdkafka group commits again later than Java groups

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the [fault test on Ceph](../runs/zone-loss.md#pauses-of-commits-in-the-fault-test). **This is traced in part, and stays open.**

**What I ran.** The cluster of [J26](J26-loss-zone-ceph-stalls-clients.md), before that fix, with six groups of two librdkafka 2.0.2 members. They had the fault test's timeouts, with a session of 6 s,
committed every 200 ms, and logged their group's state. The load average was 75 to 103 on 32 cores.

| Fault | Until every member committed steadily |
|---|---|
| A zone is frozen. The takeover ends after 7.5 s | 13.4 to 15.2 s |
| All brokers are killed and are ready after 7.8 s. One is frozen 1 s later | 15.0 to 17.6 s |

**Cause.** I read one member's log of the first fault. After 6.0 s without a coordinator, librdkafka ended the session itself and erased its member id. It joined again at 7.3 s, as a new member.
The coordinator held that JoinGroup for 5.8 s, one session timeout, as it must while the group's former members may be alive. All 12 members had such a second gap, of 6.2 to 7.0 s.
So each outage that is longer than the session costs one more session timeout.

**Why there is no fix.** The new member does not name its former id. A coordinator that dropped silent members right after an outage would give
their partitions away while they may still consume them.

**Not shown.** I did not repeat the fault test, and saw neither its 19 s of difference nor its pause of 42 s. Overlapping faults can repeat this wait, and
until [J27](J27-each-move-coordinator-restarted-failed-member.md) each move of the coordinator restarted it. That would explain both, but it is an inference.
