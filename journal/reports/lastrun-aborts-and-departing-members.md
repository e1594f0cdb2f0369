# Recorded aborts and departing members (commits 3e894402 and a3194798)

Scripts are in `findings/lastrun`. Call each as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
No run lost, duplicated or reordered an acknowledged record, exposed an aborted one, or lost a committed offset.

## lastrun-1: an outage ends a static librdkafka member as fenced, although it is the only instance

- **Promises:** W10, G2.
- **Trigger:** a classic member has `group.instance.id` and a rebalance callback. Its coordinator is unavailable for longer than `session.timeout.ms`,
  and returns before the application's next `poll()`. The script uses a session timeout of 10 s and default cluster settings.
- **Effect:** `poll()` returns the fatal "Static consumer fenced by other consumer with same group.instance.id".
- **Cause,** by the client's debug log: at its session timeout, the client clears its member id and queues a revocation. Until the application serves that,
  it sends Heartbeats with its instance id and the empty member id. The coordinator still has the member, and answers `FENCED_INSTANCE_ID`.
  That check is in Kafka's coordinator, so Kafka probably does the same; it was not run.
- **Suggested fix,** untested: `CorrectedShard.classicGroupHeartbeat` answers an empty member id with `UNKNOWN_MEMBER_ID`.
  An OffsetCommit of the recorded run also got `FENCED_INSTANCE_ID`, so check that request too.
- **Runs:** two members of groups with both protocols ended in the last recorded run, after all brokers were killed. On `a3194798`, the script ended 12 of 12 members
  of librdkafka 2.14.1 in its first run, 11 of 12 in its second, and 11 of 12 with 2.0.2. The control, whose session timeout exceeds the outage, ended none.
- **Script:** `outage_fences_static_member.py`.

## What held

`lastrun/run` records idempotent and transactional producers of Java 4.4 and librdkafka 2.14.1 and 2.0.2 (`OLD_PYTHON`), which abort half of their transactions.
Eight groups have 30 static and dynamic members: eager, cooperative, KIP-848 and mixed. Three groups copy their input in transactions.
Members close, exit without closing or are removed every 2 to 30 s, and have a session timeout of 8 s. Coordinators keep moving, beside the faults of `record/run`.
`check_trace.py --mutations` detected 7 of 7 alterations of a trace.

| Commit | Run | Faults | Resizes | Acknowledged sends | Producers' aborts | Member starts | Result |
|---|---|---|---|---|---|---|---|
| `3e894402` | `acceptance/run --seed 1101` | 22 | 2 | 85,065 | | | No violation |
| `3e894402` | `--seed 1`; four producers exhaust their epochs | 13 | 1 | 65,307 | 2,743 | 239 | No violation |
| `3e894402` | `--seed 2`; faults of brokers and connections | 18 | 1 | 145,867 | 6,704 | 445 | No violation |
| `3e894402` | `--seed 3`; four brokers, default profile, reservations not enforced | 15 | 3 | 110,302 | 4,862 | 326 | No violation |
| `a3194798` | `--seed 4 --duration 180 --move-interval-ms 300 --exhaust-epochs 'rd-transactional-[01]'` | 32 | 2 | 150,408 | 6,895 | 415 | Only lastrun-1 |

In the last run, every group committed on every partition within about 17 s after the faults. Earlier runs needed up to 48 s, but did not suspend departures during that wait.
`run --control` was not run. The checker only counts producers that end as fenced, as after a transaction's timeout, and static KIP-848 members whose instance id is still in use.

`unstored_departure_fences_member.py` restarts static members in a rebalance while their coordinator loses its volume, is killed or drains.
On `3e894402`, it fenced none of 236 members in five runs.

| Promises | Coverage |
|---|---|
| B1 to B4, W1 to W4, W7, W10, P1, P9, P10, G1, G2 | Checked. Dense offsets only by `acceptance/run`; G2 without streams groups |
| W8, M1 for sends, H3, H6, H7, H12, H13 | Checked only by `acceptance/run` |
| B5, B8, B9, B11, M2 to M8, M10, M19 | Exercised without their limits, because the load was 2 to 3 per core |
| All others | Not checked |

## Untried leads

- lastrun-1 on Kafka, with the default session timeout, and without a rebalance callback.
- By reading, a departure is written after its JoinGroup response, so a kill between the two could still fence the successor. Two runs with kills did not show it.
- By reading, a replaced static instance that was paused may get `UNKNOWN_MEMBER_ID` after a move, rejoin, and fence its successor.
- librdkafka's `_INCONSISTENT` ("message(s) failed delivery") failed five transactions, and was not traced.
