# Check of the fixes for static members, assignors and stored offsets

Tests of `179130e1` on a busy host, with `8f42828f` as the previous release. They cover the fixes of invariants-6, invariants-7, followup-3, coordinators-10,
inheritance-1 and levels-1. Call each script of `findings/assignors` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.

No test lost a committed offset. Fixes introduced assignors-1, assignors-2 and assignors-3. Causes are by reading, and the suggested fixes are untested.

## assignors-1: after a move, a group keeps rebalancing, and a stopped static member never expires

| | |
|---|---|
| Promise | G2 |
| Trigger | Static Java consumers have the default assignors, and a session timeout above `max.poll.interval.ms` (here 45 s and 30 s). Their coordinator moves. One stops, and a consumer with only `cooperative-sticky` starts |
| Effect | After 180 s, the stopped member is still in the group, the new one is not, and the group is rebalancing. The running member receives records only between rebalances, and half of the partitions have no consumer. No client reports an error |
| Cause | The stopped member never replaces its `LoadedProtocols`, so each retry of the new member calls `prepareRebalance` in `requestLoadedMembersProtocols`. Each rebalance ends by its timeout, at which Kafka restarts the session timer of every static member, also an absent one |
| Introduced by a fix | Yes, `8b222dd0` (followup-3). The previous release refuses the new member, but expires the stopped one and delivers every record |
| Fix | Start one such rebalance for each load. Afterwards, refuse retriably without a rebalance, so that the absent member expires |
| Runs | 2 of 2. The control, without the move, passes |
| Script | `absent_member_never_expires.py` |

## assignors-2: a large group's static members block other groups' commits when they leave or restart

| | |
|---|---|
| Promise | G6 |
| Trigger | 300 static members subscribe to 1,500 topic names each, which makes a record of 14 MB. All send LeaveGroup, or all restart during a rebalance. The scripts send the requests themselves |
| Effect | A commit of another group in that partition of `__consumer_offsets` waits for 14 to 20 s. With 600 leaving members, it had no response in 60 s, and the departures took 88 s. A producer's sends took up to 1.5 s |
| Cause | `StaticMemberRecords.storeChanges` writes the whole record for each request, so the bytes are quadratic in the member count: by calculation, 4 GB for 300 members and 17 GB for 600. The partition's other events wait behind these writes |
| Introduced by a fix | Yes, `179130e1` (invariants-6, invariants-7). In the previous release, 300 departures take 0.3 s and a commit 0.1 s. A rebalance with 500 restarts takes 1.9 s there, and now 70 s |
| Fix | Combine the changes: let all waiting responses share one record, which a timer writes at an interval that grows with the record's size |
| Runs | Departures: 3 of 3. The control, with dynamic members, passes. Restarts: 1 of 1. A group in another partition waited for at most 2.9 s |
| Scripts | `static_members_leave.py` and `static_restarts_in_rebalance.py`, with an optional `MEMBER_COUNT` |

## assignors-3: after a move, a refused static member stops its whole group for a session timeout

| | |
|---|---|
| Promise | G2. The recorded cost of followup-3 is "one rebalance" |
| Trigger | The coordinator of static librdkafka consumers with the default assignors has moved since their last rebalance. One restarts with `cooperative-sticky`, and is rightly refused |
| Effect | The other member has no partition for 117 s, with a session timeout of 120 s. Without the move, it keeps its partitions |
| Cause | `requestLoadedMembersProtocols` starts a rebalance, which waits for the refused member's predecessor until that expires |
| Introduced by a fix | Yes, `8b222dd0` (followup-3). The previous release passes |
| Fix | Remove a predecessor with extended protocols once its successor is refused. Storing the members' protocol names after the record's value, as `TopicIdRecordSerde` stores an id, would need no rebalance, and also cover assignors-1 and assignors-4 |
| Runs | 2 of 2. The control, without the move, passes |
| Script | `refused_member_stops_group.py` |

## assignors-4: after a move and a conversion, a group still refuses a member with its second assignor

| | |
|---|---|
| Promise | G2 |
| Trigger | The coordinator of a default librdkafka consumer moves. A KIP-848 consumer converts the group. A classic consumer with only `roundrobin` joins before the first has rejoined, which takes up to a heartbeat interval |
| Effect | `poll()` returns `INCONSISTENT_GROUP_PROTOCOL` |
| Cause | The conversion copies the loaded member's single protocol, and `requestLoadedMembersProtocols` covers only classic groups |
| Introduced by a fix | No, it is a remainder of followup-3. The previous release fails too |
| Fix | See assignors-3. Or refuse retriably while a classic member has not rejoined since the conversion |
| Runs | 11 of 12 groups in two runs. In the control, without the move, none of 6 |
| Script | `conversion_hides_assignors.py` |

## What held

| Script | Result, in one run each |
|---|---|
| `static_members_during_moves.py` | In 543 rounds, eager and cooperative static librdkafka 2.14 members restarted, changed their assignor lists or were removed during moves. Each round ended with one owner for each partition, and without an error |
| `librdkafka_second_assignor.py` | kcat with librdkafka 2.0.2 joins with the second assignor after a move, and prints no error. It fails in the previous release |
| `kills_during_migration.py`, with 0.1.0 and with `8f42828f` as `OLD_LAUNCHER` | 300,000 offsets with mixed retention times went through an upgrade, `finish-upgrade`, two kills of all nodes, commits and group deletions. All were as acknowledged, and none of a deleted group or topic returned |
| `inheritance/rollback_expires_new_commit.py` | The offset survives the rollback |

## Leads

- The fixes of followup-1 and followup-4 were only read. So was the activation of levels-1, because the upgrade above also ran `finish-upgrade`. No controller was killed during that activation.
- A move or a drain during the writes of assignors-2 may exceed 5 s. In an object store outage, they may use up the WAL's reserve (G4).
- `extendPredecessorProtocols` extends only once. A static member that restarts a second time with another assignor may be refused retriably until its predecessor expires, which assignors-1 can prevent.
- `StaticMemberRecords` keeps the stored subscription. If a member restarts with other topics during a rebalance, and a move precedes its response, it rejoins a stable group without a rebalance.
