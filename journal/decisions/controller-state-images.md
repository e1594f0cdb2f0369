# Images of the controller's state

## Problem

One thread did all of a controller's work. With 400,000 partitions and almost no traffic it was 60 to 80% busy, a snapshot or a
backup stalled it for 1 to 2 s, and each joining broker for 0.4 s. Heartbeats and takeovers waited behind all of that. Profiles showed:

| Work | Cause |
|---|---|
| 28 to 65% of the thread | Each load report visited every partition of its broker |
| 27 to 61% | Each WAL without requests listed the partitions of all other WALs |
| The stalls | Snapshots, backups, full views and job plans read the live tables, so they had to run on this thread |

A Raft snapshot also stopped Ratis from applying entries until it was encoded, written and synced. The rollback of a failed command
kept one more encoded snapshot in memory, and took a new one after every 16 MiB of commands.

## Options

Only the last was built, so the other rows are reasoning.

| Option | Why not |
|---|---|
| A second state machine on another thread, which applies every command again | Twice the memory and twice the CPU for commands. One snapshot would still delay every query and join |
| Copy the tables for each reader | A million `TreeMap` entries take tens of milliseconds, for each job poll |
| Persistent trees from a library | Each write allocates a path of about 20 nodes, and loading a snapshot becomes slower |
| **Sorted pages of 128 entries, copied on write** | An image costs one reference for each page. It also replaces the boxed `TreeSet` indexes, at about 12 bytes an entry |

No stored format changed. The history's record has a length prefix and is most of a snapshot, so it is encoded twice, once only to count
its bytes. That costs a background thread time, and saves holding the snapshot in memory two or three times.

Ratis offers no asynchronous snapshot, but it accepts "none yet" and asks again after each batch of entries. The file is written outside
Ratis's directories and renamed on its thread. The call still waits while no entry is committed, so an idle or stopping member finishes its snapshot.

## What the simulation found next

`bench/controller-scale.sh` runs the real state, mirror, supervisor and backups with a million partitions on 600 brokers. With the images in
place, it showed costs that no profile of 12 brokers had:

| Step | Before | Change |
|---|---|---|
| Starting 600 brokers | 2.0 cores, and steps of 432 ms | Each choice of a standby counted all attachments, and each command reconciled the whole fleet. Now counted once, 32 choices a step, and runs spaced by the broker count: 0.42 cores and 139 ms on the same busy machine. The remaining long steps load classes or run cold code |
| Updates | Each broker's update looked up every moved partition | The changes of owner are an append-only array. Selecting a range is a binary search, and a worker does the lookups |
| Planning a takeover | 102 ms for 1,667 partitions and 599 targets, in cold code | Each partition is compared with a rotating range of at most 64 targets |
| A new leader's probes | 93 ms, because each of 600 probes listed all brokers | The first 32 candidates |
| Applying confirmed entries | All that the mirror confirmed together | 32 KiB a step |

[Controllers](../../docs/guides/controllers.md#threads-and-scale) has the resulting figures.

## What is left

- One command is one step. A flush of 33,000 partitions, as with 400,000 on 12 brokers, takes 160 to 260 ms, and a takeover of as many has steps of 70 ms.
- A job poll still scans its shards, on a worker. A shard keeps no index of the partitions that are due.
- A full view is encoded for each joining broker, and nothing limits the encoded views that slow connections have not yet taken.
- Loading a snapshot reads the whole file into memory: 0.5 s for 400,000 partitions, and 1.6 s for a million with 117 MB.
- The mean of a partition that was idle now starts from its WAL's report count, and not from its own. The two differ only in the 14 s after a move.
