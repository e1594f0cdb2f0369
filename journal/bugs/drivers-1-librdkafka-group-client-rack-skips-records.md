# drivers-1: a librdkafka group with `client.rack` skips records after a move between zones

**State:** open. Partly fixed.
**Expected-to-fail test:** `ReportedReplicasTest.keepsTheRackOfASingleReplicaThroughAMove`

**Fixed if the replication factor is at least the number of zones. Open for a lower factor, which includes the default of 1.**

**Found by** the independent test of client releases. After one move, a classic group rebalanced at its next metadata refresh.
Partitions without a committed offset started at `latest` again, and skipped 10 to 14 of 80 records.

**Cause.** From 2.2 on, librdkafka rejoins when the set of racks of a partition's replicas changes (KIP-881). `ReportedReplicas` listed the leader
and then brokers of its zone, so that set changed with the leader, and with the number of brokers in a zone.

**Fix.** Metadata 9 or later for librdkafka lists the leader and then one listed broker of each other zone, if the factor covers all zones.
With a factor of 3, three zones and `scale 4`, the group rebalanced and skipped 2 of 80 records without the fix, and did neither with it.
The addition or loss of a whole zone still changes the set. Other clients get the same replicas as before; Java's periodic refresh was not tested.

**Cost.** For such topics, librdkafka's assignors no longer prefer a member in the leader's zone, so more fetches may cross zones.
During a rolling upgrade, old and new brokers report different racks, so these groups may rebalance.

**Rejected attempt for a lower factor.** Metadata with topics had no racks for librdkafka. The finder's script then passed without a rebalance.
By reading, `describe_topics()` sends the same request as a consumer and takes its nodes' racks from that response. Every librdkafka admin client
would therefore lose them, although clients are promised the zone as the rack. The change was dropped.

**Other remedies,** rejected from the client's source:

| Remedy | Obstacle |
|---|---|
| Omit the racks only after a Fetch or JoinGroup that names a rack | The first Metadata response precedes both, and a refresh may use any connection. The omission itself would cause a rebalance |
| Add a replica for each zone | The replication factor would not be reported as requested |
| Report a single replica that does not follow the leader | The leader would not be a replica, and rack-aware assignors would prefer the wrong zone |

**To avoid it,** create topics with a replication factor of at least the number of zones, leave `client.rack` unset, or use `auto.offset.reset=earliest`.

**Tests.** `ReportedReplicasTest.reportsEveryRackForEveryLeader`, and `findings/drivers/rack-change-skips-records.py --scale --three-replicas`.
Expected to fail: `ReportedReplicasTest.keepsTheRackOfASingleReplicaThroughAMove`, and the script without options.

**A further remedy** is the group config `consumer.start.offsets=latest`, which keeps the position through the rebalance (`StartOffsetsTest`).
It [cannot be the default](../decisions/start-offsets.md), so the bug stays open.
