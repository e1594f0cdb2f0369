# Check of the fixes for departed members, offset validation and racks

Tests of `f54d5817` on a busy host, with `8f42828f` as the previous release. They cover the fixes of drivers-1, drivers-2, drivers-4, invariants-6,
assignors-1 to assignors-3 and revocation-1. Call each script of `findings/successors` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
Causes are by reading, and the suggested fixes are untested.

## successors-1: a move fences a static member that restarted after its session expired

| | |
|---|---|
| Promise | G2 |
| Trigger | A static Java consumer restarts during the rebalance that its session's expiry started. The coordinator moves before the leader's SyncGroup |
| Effect | The only running instance ends with `FencedInstanceIdException`, as in invariants-6 |
| Cause | `DepartedMembers.recordDepartures` wraps only LeaveGroup and JoinGroup. An expiry stores no departure unless a load started its timer, and the successor's JoinGroup finds no predecessor. The next coordinator loads the old member id |
| Introduced by a fix | No. The fix of invariants-6 omits this case |
| Fix | Also record the members that a timer removes: session expiry, the end of the join phase and `expirePendingSync` |
| Runs | 3 of 3 groups. The control, without the move, passes |
| Script | `move_fences_successor_of_expired_member.py` |

## successors-2: a conversion to KIP-848 just after a move keeps a departed member for its session timeout

| | |
|---|---|
| Promise | G2 |
| Trigger | An operator removes a static classic member, and the coordinator moves before the rebalance ends. Within 1 s of the load, the instance returns with `group.protocol=consumer` |
| Effect | After 60 s, the removed member is in the group, and only 3 of 6 partitions have a running consumer. Its session timeout is 600 s. The successor reports no error. A dynamic member that left (`--dynamic`) was still there after 35 s |
| Cause | `releaseInstanceIds` keeps the member as a dynamic one for 1 s. `convertToConsumerGroup` converts it with a new session timer, and the successor cannot replace it without the instance id |
| Introduced by a fix | Yes for the static member, `50002ed7`: the previous release passes. The dynamic case is what remains of drivers-2 |
| Fix | Answer the converting heartbeat with `COORDINATOR_LOAD_IN_PROGRESS` while the group has a member whose stored timer has expired |
| Runs | 3 of 3 groups in each variant. The static variant's control, without the move, passes |
| Script | `conversion_restores_departed_member.py` |

## successors-3: librdkafka 2.3 and 2.6 consumers stall after quick moves and a kill

| | |
|---|---|
| Promise | M1 and B15, if the delay is measured at the client. X30 exempts overlapping faults |
| Trigger | 24 partitions get 20 random reassignments at intervals of 0.1 s, a broker is killed, and 10 s later they get 30 more at 0.05 s |
| Effect | Up to 24 of 24 partitions deliver nothing until the run ends, 25 to 30 s after the last move. The time to recovery was not measured. 2.1.1 and 2.14.1 pass beside them |
| Cause | In 2.3, a validation's leader error forces a metadata refresh, which validates every waiting partition again. Tens of thousands of OffsetForLeaderEpoch requests queue up. One client got about 870 answers a second, all discarded as `Local: Outdated`; each successful one waits for `confirmOwnership()` |
| Introduced by a fix | No. The previous release stalls too. Kafka was not run |
| Fix | Let the requests that a connection has already delivered share one proof of ownership |
| Runs | 2 of 2: 3 of 4 consumers, and 3 of 6. The control, without moves or a kill, passes, as did one kill with 96 partitions |
| Script | `validation_backlog_stops_consumer.py`, with `RDKAFKA_CLIENTS` |

## What held

- librdkafka 2.1.1 kept reading in four groups through the steps of successors-3, and in two groups with 96 partitions through a kill.
- `removal_during_move.py`: none of 354 acknowledged removals around six moves was undone.

## Leads, by reading

- `abandon-wal` verifies the volume before `publishLoss` and each retry, but each call can then wait 30 s for a controller leader. A volume that returns meanwhile is not noticed.
- `spansZones` applies only to librdkafka. A Java group with `client.rack` and manual commits may rebalance at its periodic refresh, and skip records as in drivers-1.
- With `spansZones`, a leader that is not listed, such as an evacuated one, can be missing from its partition's replicas.
- After a move, a replaced static instance that still runs gets `UNKNOWN_MEMBER_ID`, so it can join again and fence its successor.
- Each load gives a departed member another second, so moves at shorter intervals keep it.

The fixes of drivers-1, revocation-1 and assignors-1 to assignors-3 were read, and not run.
