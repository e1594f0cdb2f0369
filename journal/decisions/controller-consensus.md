# Controller consensus: Ratis over our RPC, behind a recovery gate

This entry was written from the code and from notes, after the first choices had been made.

## Problem

The controller is the only arbiter of ownership, so its log must survive any one machine, including one that returns with
an empty or an older disk. A takeover needs four commits in sequence, so commit latency and leader failover bound it.

## Library

| Option | Finding |
|---|---|
| `kafka-raft` (read) | No embedding API: a 14-argument constructor, a manager in the Scala jar, 25 ms linger, 2 s fetch timeout |
| MicroRaft (read) | No transport, only a SQLite store, heartbeat timeout in whole seconds |
| Ratis, gRPC, defaults (research prototype) | 200 B commit: p50 2.7-5.2 ms, p99 7-8.5 ms |
| Ratis, gRPC, tuned (prototype) | p50 1.5-2.2 ms, p99 3.1-5.5 ms; failover after SIGKILL 0.62 s median, 0.98 s maximum |
| Ratis, its Netty transport, tuned (prototype) | p50 1.9 ms; 2 of 10 failovers after SIGSTOP took over 3 s |
| **Ratis over our RPC** | One port, one secret and one TLS setup for all traffic, and every Raft message passes code that we own, where the gate needs to be. Not timed against the others |

## What stock Ratis gets wrong for this failure model

| Behavior | Remedy |
|---|---|
| A voter with an older disk helps elect a leader that lacks a committed entry (reproduced) | `RecoveryGate` |
| The leader never lowers a match index, so an emptied follower does not catch up (7 of 7 trials) | `RaftFollowerAppender`, one request at a time |
| The read index asks followers once per commit index, so an idle deposed leader passes it | `confirmLeadership` asks a peer for each query |
| No fsync of directories, received snapshots, or entries that an earlier process wrote | `StorageSync` |
| A long pause closes the server | The pause monitor's thread is stopped, which also saves 3 wake-ups a second |
| A full disk publishes an empty `raft-meta`, and the controller never starts again. The fault test found this | `RatisInternals.repairMetadata` rebuilds the term from the last entry and drops the vote, which is an older disk |
| A failed write of the vote ends the election thread, and no other starts | `RatisInternals.abortFailedElection`; see `diskfull-1.md` |
| A snapshot that arrives while the previous one is loading is never loaded. The fault test found this | `RaftEndpoints` refuses it meanwhile. The end of a load was first inferred from the thread's `TIMED_WAITING` state; `RatisInternals` now reads the updater's state field, and a test pins the classes that were audited |
| One unparsable checksum file, even an old snapshot's, makes it start without any snapshot and never apply its purged log. The fault test found this; the first unit test had inverted only one fixed bit per file | The start is refused, also for a gap between snapshot and log or a wrong member id. `DamagedDiskTest` damages or deletes every file |
| An unformatted directory is cleared, snapshot included | See `controller-backup.md` |

For the empty `raft-meta`, a hard link to the last good file was considered. The link can fail on the same full disk, and
its term can be below the log's, which Ratis cannot continue from if it is the only controller.

Commit index entries (`log-metadata`) are off. They double the fsyncs and only protect against an empty voter, which the
gate covers. Commands are idempotent, so the retry cache lasts 1 s.

## The gate

| Option | Why not |
|---|---|
| Detect a rollback, and gate only then | An older copy of a disk looks like a restart |
| Rejoin as a listener | The role comes from the stored configuration, which is as old as the disk |
| A new peer id for each start | Reconfiguration needs a leader, so a full restart never recovers |
| Ask one peer | It may be the one that lacks the entry: `WITHOUT_BOTH_REPORTS` violates the model |
| **Ask both peers at every start** | Chosen. A restart while another controller is down leaves no leader; `quorum open-gate` overrides that |

The floor has three parts, and `model/recovery-gate.pml` fails without any of them: the last entry, the term for votes
and the term for leaders. The gate keeps each peer's *lowest* reported entry, because a peer may report an entry that it
loses before writing it, and no candidate would ever reach that floor.

## Five controllers

With reports from all peers, five controllers keep a leader while one is down and another restarts, but the restarted one
cannot rejoin, and the next restart stops the quorum. The gate needed a rule that leaves out one peer.
`model/recovery-gate-five.pml` has a counterexample for each rejected option.

| Option | Result |
|---|---|
| Any three of the four peers | The missing peer may be the leader, which still counts a forgotten acknowledgement (`WITHOUT_LEADER_REPORT`) |
| Three peers, one of them the leader | A reporter may have an old disk itself, and hide a newer term (`WITHOUT_OPEN_REPORTERS`) |
| The leader and two followers with open gates | The first guess at a complete rule. The missing peer may be a candidate that holds a forgotten vote, and collects its last vote later (`WITHOUT_VOTE_CONFIRMATION`) |
| The candidate also asks each voter again | The voter can lose its disk after answering, before anyone else has voted (`WITHOUT_MAJORITY_BEFORE_CONFIRMATION`) |
| **The candidate asks again only once it has a majority, and counts only those voters** | Chosen. At one instant a majority then knew the term, so any later reports include it. It adds one round trip to an election of five, and none to one of three |

The second round must precede Ratis's count of the votes. An elected leader appends an entry of its term at once, and that
entry alone would win it a later election. The first model, with repeated reports, two candidates and two replaced disks,
was stopped at 3.4 GB. With one report per peer it is exhaustive for two disks and one candidate (3,960,113 states), and for
one disk and two candidates (292,555).
