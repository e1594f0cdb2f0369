# Placing and replacing replicated WALs

## Problem

A WAL's replica is never repaired, so every restart of one of three volume services degrades every WAL. Each must be replaced within a
minute, with no acknowledgement over 100 ms. The only replacement so far retired the WAL first, which stopped all its partitions at once and
moved them to other brokers.

## Options

| Option | Assessment |
|---|---|
| Retire, then take over | Not built. Every partition would move twice, and a cluster of one broker would wait seconds for its volumes |
| Open the successor, then move all partitions in one step | Not built. It keeps one writer per broker, but the pause grows with the producer state: 1.3 million entries of 64 bytes at the trough |
| Write both WALs, and move in rounds | Chosen. It reuses the handoff and its limits, and no client changes its broker |

A request's last commit stands for all its commits. `CommitTracker` therefore numbers the commits of both WALs in one sequence and resolves
them in that order. A stalled predecessor delays its successor, so the leader retires it at the first stall report.

The first version began with rounds of 32 partitions. At 15 MB/s, the slowest acknowledgement took 100 to 104 ms in a process's first
replacement, and at most 36 ms in later ones. Rounds now start with the least loaded partition and double. That change has not been timed by itself, and it is not enough:
at 30 MB/s with 1,000 partitions and three groups, a cluster's first event still took 177 and 180 ms, and the later ones 57 to 88 ms. Code that
is not yet compiled is the likely cause; it was not profiled.

## Placement

The leader chooses each replica's service and stores it in the request, so a new leader or a retry cannot put two replicas in one domain.
Standbys are chosen for one working replica and copied to the others. One merged attachment state for all replicas was rejected: a
detachment that hangs on a dead service would keep that host from becoming a standby again.

A successor is assigned only if the available services span more domains than the WAL's working replicas, so a service that is down causes no loop. One that
creates volumes and then fails their writes would, so successors back off from 2 s to 10 minutes.

## Time to redundancy

These runs used the simulated fleet with the default cloud delays. They end when every WAL has three replicas and two standbys.

| Brokers | Successors at the priority of spares | At the priority of a first WAL |
|---|---|---|
| 1 | 6.0 s | 6.0 s |
| 3 | 7.3 s | 6.6 s |
| 120 | 70.9 s | 69.7 s |

The guess that priority would bring 120 brokers under a minute was wrong. Each service must make 360 attachments, and the modeled limit of 5 a
second with a burst of 50 needs 62 s for them.

## A zone with the controller leader

On a loaded machine, the election took 0.85 s, the new leader's suspicion 1.17 s and the takeover 0.34 s. The dead broker closes no connection to
the new leader, which therefore now probes a broker that has never contacted it after half the timeout.
