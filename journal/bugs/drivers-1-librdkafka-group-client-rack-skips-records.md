# drivers-1: a librdkafka group with `client.rack` skips records after a move between zones

**State:** fixed.
**Test:** `RackOmissionTest`, and `findings/drivers/rack-change-skips-records.py`

**Found by** the independent test of client releases. After one move, a classic group rebalanced at its next metadata refresh.
Partitions without a committed offset started at `latest` again, and skipped 10 to 14 of 80 records.

**Cause.** From 2.2 on, librdkafka rejoins when the set of racks of a partition's replicas changes (KIP-881). `ReportedReplicas` listed the leader
and then brokers of its zone, so that set changed with the leader, and with the number of brokers in a zone.

**Fix.** Metadata responses with partitions have no racks for clients that may compare them. That also covers Java consumers and the addition or
loss of a zone. The script then had no rebalance and skipped 0 of 80 records. With `--java`, a Java 4.4 group without automatic commits
skipped 6 records on 0.3.0, and none with the fix. [The decision](../decisions/racks-and-assignment.md) has the
options and the cost.

During a rolling upgrade from 0.3.0, old brokers still report racks, so these groups may rebalance then.
