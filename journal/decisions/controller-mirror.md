# The mirror of the controllers' log

## Problem

A restore from the backup alone lost everything that was still in a WAL: 1,200 of 2,600 records in one trial, and every
committed offset. Controllers that all returned empty founded a second cluster over the same bucket. One inverted bit made
a lone controller lead with 19 of its 100 commits, because Ratis truncates its log at a damaged entry. All three have one
cause: only the controllers' disks knew the latest decisions.

## Options

Only the chosen one was built, so the other rows are reasoning and not measurements.

| Option | Assessment |
|---|---|
| Archive the log to the bucket before each decision | A takeover would wait for the object store, and stop during its outages |
| Archive it asynchronously, and merge self-describing WALs in a restore | Topic, setting and ACL changes made during an outage are lost, and it needs a second recovery protocol |
| Keep the Raft logs on volumes | Ratis needs a file system, and it still needs a fence and a first-start rule |
| **Copy each committed entry to two volumes before it takes effect** | Chosen. Committed entries never change, so former leaders need no fence. A restore then yields the state after a power loss, which brokers already recover from |

A command costs one more volume write and one more read. That latency has not been measured.

## Where the wait is

The first plan blocked Ratis's apply thread until the confirmation, and lowered the commit index that followers receive.
Instead, a committed entry joins a queue inside the replicated state (`MirroredState`), and each entry carries its
proposer's confirmed index. Followers therefore lag by the last entries, which is harmless since they serve nothing, and a
new leader writes that queue again. Nothing in the replication changed, a stalled volume cannot block a shutdown, and the
simulation runs the same classes without Ratis.

Two consequences were not obvious. A follower may not know that a switch was confirmed, so the leader commits one more
entry before it deletes the old pair. And Ratis can append a proposal of an ended term in the same process's next term,
which would let a stale switch reuse a pair, so an entry names its term and is skipped in any other.

## Other decisions

| Question | Decision |
|---|---|
| A leader finds a fence, or a frame that it lacks | It stays up and reports the cause in `quorum status`. After an exit, a process manager would restart it in a loop |
| Both volumes are lost, but the disks are not | `open-gate` starts the next generation from the local log, with the same conditional PUT as a restore |
| A crash leaks the volumes of a new pair | The client tokens depend only on the cluster id, the generation and the pair's number. The cluster id is therefore committed first |
| A copy of a data directory starts beside an idle cluster | It has every frame, so it passed the first version of the check. A serving leader now writes its own heartbeat block, which a leader without a verified majority observes for 1 s. Like the restore's check, this protects against an operator's mistake and does depend on time |
| A command throws | Halting would stop every controller, and every restore, at the same entry. The state is rebuilt from its last snapshot and the commands since, and the command is refused. A release that fixes such a defect changes the result of a stored entry, so controllers must be stopped cleanly, which takes a snapshot, before that upgrade |

## What failed

- A leader that could not reach the volumes stepped down, but `ControllerNodeTest` saw no progress for 60 s in one of two
  runs. By Ratis's timers, the former leader's election timeout usually expires before its followers', so it is elected
  again. It now requests no vote for five election timeouts.
- The restore declared a backup damaged after five failed checksums. Seed 413 damaged every read for several seconds. It
  now gives up only when the same damaged bytes arrive five times.
- `--accept-data-loss` first ignored the surviving volume, and lost a topic that was created after the backup.
- The first model reported a violation for a restore that replays an entry which no leader had confirmed. That is correct
  behavior; the model's record of what had taken effect was wrong.
- Aged seeds stopped making progress. A hung detachment of a retired volume was never forced, and its deletion needed an entry
  that a full mirror refuses, so the host reached its attachment limit. `MirrorTest` now hangs every detachment.

## Remaining assumption

If a majority of the disks loses only unconfirmed entries, no write of such an entry may still be in flight once the
restarted controllers have written their own entry at that position. It would overwrite the newer frame on that volume.
The loss of all disks does not need the assumption, because a restore moves to a new pair. `model/mirror.pml` has no such
write, and has one unconfirmed entry at a time.
`J13.md` describes the claims that have since narrowed this assumption.
