# Takeovers in storms and under overload

## Problem

A lone kill took 0.3 s, but a stress test of 0.3.0 found four worse cases. Each is one run on a shared machine with 32 cores.

| Case | Result | Cause |
|---|---|---|
| 400,000 partitions on a saturated machine | No partition was writable after 210 s | Assignments took 7 to 22 s to reach a recoverer, which the controller replaced for lack of progress after 3 s |
| Every target's state ring is full | 310,000 aborted handoffs in 21 s | A refused transfer was repeated every 100 ms |
| The controller leader dies too | 3.9 s | 0.9 s of election, and 1.1 s until the new leader fenced a broker whose port refused connections |
| A third of the brokers die | 4.8 s | Five WALs had lost both standbys, and waited for an attachment |

Followers also cost 1.5 of the main benchmark's 23 CPU s/GB.

## Timeouts

| Option | Outcome |
|---|---|
| Longer timeouts | Not built. They delay the replacement of a recoverer that is really stuck, and any constant is too short on some machine |
| Start a timeout once the broker's update poll shows that it has the assignment | Chosen. It needs no new message. A broker that polls nothing for 60 s counts as stuck |
| Count the leader's ticks instead of its clock | Chosen. A tick that waits behind other work counts as 100 ms |
| The recoverer reports the bytes that it has read | Chosen. It reports the most that one attempt has read, so a repeated failure is no progress |
| A transfer gets twice the time of the last one | Chosen, from 3 to 24 s. The controller's timeout grows with the time since the last commit |
| A refusing target gets no capacity for a while | Rejected by reading. The partitions would count as waiting for a target, which suspends the timeout of a recoverer that is cut off from all targets |
| A WAL's plans back off while they only repeat failed attempts | Chosen. In the simulation of the controller, 100 refused partitions get at most 1,500 attempts in 21 s, where an interval of 100 ms allows 21,000 |

## A new leader

It asks the standbys at once about each broker that has not contacted it. Until half of the suspicion timeout, only a failure within 250 ms counts.
A standby waits 300 ms for an answer, so such a failure is a refused connection. A probe that reports its error would have needed a new message.
With the leader killed too, the fence followed the election by 78 and 87 ms.

## Standbys

A WAL survives the loss of any third of N brokers only with N/3 standbys. EBS attaches a volume to 16 hosts and a host to 27 volumes, at 5 calls a second.

| Option | Outcome |
|---|---|
| Attach all standbys at once | Not built. A scale-out from 30 to 120 would need 810 attachments instead of 270, and the cloud's burst would go to standbys instead of writers |
| Two at once, and up to eight at 4 a second while nothing is throttled | Chosen. It covers any third of 24 brokers, and a random third of more |
| A draining broker stays a standby while it holds a WAL | Chosen. In the storm, 20 of 24 brokers drain, and their attachments were removed just before the failure |

A scale-in now detaches three times as many attachments, so its volumes are deleted later. The 70 s that 120 simulated brokers need for full redundancy after a zone's return are unchanged. They are 360 attachments on each service at the cloud's rate.

The further attachments draw from the random generator of the controller's simulation. That showed that `BalancerTest.separatesHotPartitionsThatTogetherExceedTheMean`
passed by its seed: without further standbys, 7 of 20 seeds needed over 60 s. Since the balancer's detector was changed, none needs over 43 s.

## Undecoded state

The follower decoded a producer table at the first descriptor after each snapshot, and the recoverer encoded it again on its log thread. With 1,000 producers on each
of 1,500 partitions, followers also exceeded their memory.

| Option | Outcome |
|---|---|
| The follower keeps whole descriptor records, and reads them only in a takeover | Not built. It is the cheapest, since a rotation discards most records unread. But a takeover would replay over 100,000 descriptors with code that has never run, which took 186 to 253 ms in an earlier measurement |
| The target decodes snapshot and descriptors on a worker, and encodes a new snapshot | Not built. It moves the same work to other threads, still before the commit |
| A table keeps replayed batches beside its packed entries (`DeferredBatches`). The target stores both as they are, and records the batches at first use | Chosen. Nobody decodes or encodes a table before the commit, and the handoff's messages are unchanged. The first use is on the log thread, where the table was unpacked before too |

The size of such a table is known only as an upper bound, 64 or 128 bytes more for each batch. A target that has no room for the bound decodes the tables and tries again.
At feature level 1 the recoverer records the batches before it sends a state, because 0.3.0 would skip the new field.

Followers also poll once a second instead of four times, and every 4 s while a WAL is nearly idle. Both changes were measured together, once, with two brokers at 25 MB/s
each on 16 cores at a load average of 47. The samples with a follower's frames fell from 880 and 983 ms in 20 s to 454 and 467 ms, which is 1.9 and 0.9 s/GB.
Over half of the rest walks the descriptors.

In one profiled takeover of 550 partitions with 1,000 producers each, the recoverer's log thread spent 36 ms on sending states. The larger target spent 140 ms on first uses, mostly on unpacking entries.

## Offline tails

The guess was that undecoded state would make it unnecessary to unload WALs. It does not: a recovered tail takes about 2 KiB of heap without any producer, and a sole survivor may have to recover 25 WALs.

| Option | Outcome |
|---|---|
| Drop a whole WAL, and read it again | The earlier design. It needs the volume again ([capacity-5](../bugs/capacity-5-one-stalled-volume-blocks-reloads-healthy.md)), and cannot drop a WAL with a backlog ([fleet-12](../bugs/fleet-12-too-few-survivors-do-not-serve.md)) |
| Keep each offline tail as its encoded snapshot (`OfflineTails`) | Chosen. By estimate that is 120 bytes and the packed producers, about what the partition takes in the broker's view |

The cost is that packed producers now stay on the heap. An offline backlog on more than 1/32 of the broker's capacity is uploaded in several passes over the WAL.

## Consumers' ranges

Best fit scattered adjacent partitions over all targets. The plan still chooses each target's count that way, and then gives the light partitions out in the order of their ranges.
After a kill among 12 simulated brokers, a consumer with the range assignor reads from 1.65 brokers on average instead of 2.43. Using fewer targets would gain more, but overload them.

## Results, and where the time goes

[Failover](../../docs/internals/failover.md#storms-and-large-clusters) has the runs and their commands. Temporary log statements gave these steps, in milliseconds after the kill.
The changes were not measured one by one, nor alternately with 0.3.0.

| Run | Decision | Recoverer opens | End committed | Last transfer stored | Writable |
|---|---|---|---|---|---|
| Storm, 1 | 28 | 144 | 611 | 786 | 895 |
| Storm, 2 | 11 | 110 | 489 | 680 | 930 |
| Storm, 3 | 21 | 111 | 396 | 582 | 690 |
| 33,000 partitions, 1 | 26 | 233 | 361 | 1,766 | 1,835 |
| 33,000 partitions, 3 | 8 | 156 | 240 | 1,153 | 1,203 |
| The same, saturated | 89 | 1,805 | 2,798 | 14,075 | 15,803 |

- **Before the deferred batches and early elections,** two storms with the leader were writable after 1.66 and 1.64 s, with slowest acknowledgements of 2.31 and 1.88 s.
  The handoffs took 410 and 460 ms from the committed end. In the storms above they took 284, 441 and 294 ms.
- **The first two storms read 30 MB of state,** and scanned whole data segments, as a follower does that has just started. The drains had begun 100 ms earlier, and a draining
  follower was replaced at once. It now stays until it holds no WAL.
- **A commit of the controller took about 80 ms in the storms,** and a recoverer had one in flight. It now has up to three. Both changes came after these runs.
- **A large takeover moves 25,000 to 40,000 partitions a second,** and a restart 40,000 with twelve recoverers. A profile showed no dominant method on the recoverer's log thread.
- **Not built:** sending the states while the end is being committed, which would save one commit. It changes the handoff's order, and so needs the model.

## A second series

Three storms at `3a0dbdf41`, with the same log statements and 0.15 cores of steal time, **missed the required 1 s again.** The first series had slowest acknowledgements of 1.47, 1.12 and 0.87 s.

| Run | Decision | Fence committed | End committed | Last transfer stored | Writable | Slowest acknowledgement |
|---|---|---|---|---|---|---|
| 1 | 29 | 229 | 529 | 733 | 829 | 1,327 |
| 2 | 15 | 112 | 405 | 582 | 644 | 3,260 |
| 3 | 10 | 273 | 538 | 834 | 1,009 | 1,376 |

The recoverer now read under 7 MB. The fence's single commit took 97 to 263 ms. The probable cause is the one disk, to which all brokers begin to upload at that moment; a run
in memory would tell. I meant to pipeline the fence and the choice of the recoverer, but the fence already promotes the follower. The 3.26 s came after a fast takeover, and are not traced.

## A third series

| Change | Reason | Gain by itself, from the traces below |
|---|---|---|
| The recoverer sends the states while its end is being committed | The transfers waited for that commit and then for a view with its version. The writer acts only on views before the revocation, so the recoverer's own view suffices. `ownership.pml` passes with the new order | The commit took 38, 124 and 64 ms, which the transfers now overlap. The wait for the view is gone too |
| A target unpacks the tables that have deferred batches as soon as it has stored them | Its log thread is idle until the view arrives, and took 140 ms for the first batches | Not measured |
| Planned moves wait 750 ms after a takeover's last commit | The 20 drains resumed just when the clients sent their backlog to the same three brokers | Not measured. It delays the drains by that time |

Three storms with all three changes, temporary log statements and 0.03 cores of steal time **met the required 1 s.** They also had all disks in memory, unlike the earlier series, so the difference
is not the changes' alone, and the old code was not run beside them. Times are in milliseconds after the kill.

| Run | Decision | Recoverer opens | WAL read | End committed | Last transfer stored | Writable | Slowest acknowledgement |
|---|---|---|---|---|---|---|---|
| 1 | 20 | 75 | 145 | 183 | 252 | 295 | 569 |
| 2 | 15 | 334 | 537 | 661 | 649 | 735 | 950 |
| 3 | 9 | 82 | 223 | 287 | 343 | 415 | 582 |

The fence's commit still took over 250 ms in run 2, without a disk, so the guess that the disk caused it was wrong or incomplete. It competes with the drains' first commits. The clients need 170 to 270 ms after
the last commit, of which up to 100 ms are their refresh interval. The 3.26 s of the second series did not recur, and its cause is unknown.

## On separate machines

In these kills the broker had 2.1 to 2.3 GB that was not uploaded, and the object store was down in every second run. They used the steps of
`kill --backlog-mb 2000` in a build that was modified to start the nodes on several machines, with a round trip of 2 ms. The clients and the
object service ran beside the failing broker.

| Event | Runs | Writable | Producer | Consumer | Commits |
|---|---|---|---|---|---|
| The load of the lone kill, on three machines with 8 cores | 10 | 0.30, 0.59 | 0.58, 1.36 | 0.73, 2.04 | 0.29, 0.65 |
| `--draining 20` at 40 MB/s, where two brokers with 4 cores receive all 1,500 partitions | 6 | 0.78, 3.01 | 1.68, 4.62 | 2.64, 5.57 | 0.93, 3.33 |

The second series ran on a build whose followers read about 17 MB more after the fence, and it was stopped before its last backlog had been read back.
Figures for librdkafka, a stalled volume and a failed
controller exist only [for release 0.1.0](takeover-time.md#runs-for-release-010).
