# Controller consensus: Ratis over our RPC, behind a recovery gate

This entry was written from the code and the research notes; the session that made the first choices left no entry.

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
| The leader never lowers a match index, so an emptied follower does not catch up (7 of 7 trials) | `FollowerAppender`, one request at a time |
| The read index asks followers once per commit index, so an idle deposed leader passes it | `confirmLeadership` asks a peer for each query |
| No fsync of directories, received snapshots, or entries that an earlier process wrote | `StorageSync` |
| A long pause closes the server | The threshold is 100 years |
| A full disk publishes an empty `raft-meta`, and the controller never starts again. The fault test found this | `RaftDirectory.repairMetadata` rebuilds the term from the last entry and drops the vote, which is an older disk |
| A snapshot that arrives while the previous one is loading is never loaded. The fault test found this | `RaftEndpoints` refuses it meanwhile |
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
