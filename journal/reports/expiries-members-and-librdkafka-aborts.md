# Check of the fixes for expired members, old librdkafka aborts and the migration scripts

Tests of `62586666`, `0d89e97a` and `6e1726d0`, at `3e894402` on a busy host.
Call each script of `findings/expiries` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
Causes and origins are by reading, and the suggested fixes are untested.

## expiries-1: an expiry after a Heartbeat is not stored, so a move still fences the restarted member

| | |
|---|---|
| Promise | G2 |
| Trigger | That of successors-1, if the expired member's last request was a Heartbeat. The script sets `enable.auto.commit=false` |
| Effect | The only running instance ends with `FencedInstanceIdException` |
| Cause | The timer wrapper in `CorrectedShard` takes its group from `AssignmentLimit.getCurrentGroupId()` when the timer is scheduled. `classicGroupHeartbeat` runs outside `runOperation`, so the group id is empty, and `recordExpiries` gets no group |
| Why the tests pass | In successors-1's script, `close()` commits, which schedules the timer again inside `runOperation`. The unit test sends no Heartbeat |
| Introduced by a fix | No. The fix of successors-1 omits this case |
| Fix | Override `classicGroupHeartbeat` with `runOperation`. Taking the group from the timer's key would also cover timers that an append's callback or `SessionTimerRepair` schedules |
| Runs | 2 of 2, in all 6 groups. The control, without the move, passes. So do 9 groups with the move and a commit in `close()` |
| Script | `heartbeat_hides_expiry.py` |

## expiries-2: a second `add-missing-offsets` rewinds a group to 0 after the topic's deletion on Kafka

| | |
|---|---|
| Promise | None strictly, as for switchover-5 |
| Trigger | A topic is copied again with `reset-copy`, switched, consumed on Tidelog and deleted on Kafka. Step 4 is repeated while Kafka still lists the group, which has no member |
| Effect | The script succeeds, and the committed position falls from 401 to 0 |
| Cause | The guard looks up `switched[key, source_text]`. Without a position on Kafka, it finds no row, and a topic in `recopied-topics.txt` gets position 0 |
| Introduced by a fix | No. The fix of switchover-5 omits this case |
| Fix | If Kafka has no position, compare Tidelog's with the partition's last recorded one |
| Runs | 2 of 2. The control, which keeps the topic, is refused and keeps 401 |
| Script | `deleted_source_rewinds_group.py` |

## What held

- The scripts of successors-1, refusals-3 and switchover-1. In that of refusals-3, 37 producers aborted and 3 got the fatal error.
- `abort_outcomes.py`, with librdkafka 1.9.2 and 2.14.1: after a transaction's timeout, each aborted, committed, sent offsets, or sent to an added or a new partition.
  No abort looped, and `read_committed` returned exactly the committed records. 1.9.2 was fenced in all five cases, and 2.14.1 only by the commit.

## Leads

- Two rows of `docs/reference/compatibility.md` say that librdkafka's abort succeeds after a timeout or without partitions. In 1.9.2, both are fatal.
- librdkafka 2.0, the first version whose successful aborts get `INVALID_PRODUCER_ID_MAPPING`, was not run, because it could not be installed.
- By the cause of expiries-1, a move during the rebalance should also give an expired dynamic member a new session.
- The expiry of a position on Kafka should trigger expiries-2 too.
- The fixes of successors-2 and switchover-2 to switchover-4 were read, and not run.
