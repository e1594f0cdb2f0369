# From a takeover of one second toward 300 ms

## Problem

With 64-byte producer entries, a broker with 500 partitions and 1,000 producer ids each has 32 MB of state. On one machine with 8
cores, four kills were writable after 950 to 1,850 ms. In one of 965 ms, the kernel and the probe took 93 ms, the
controller 36, the recovery 356 and the handoff 495. The recoverer read 84 MB of state.

## What each step gained

Two machines were used. "Isolated" has 8 cores for the cluster and its clients at 30 to 35 MB/s. "Shared" has 32 cores with other work,
and ran 5 MB/s. The steps were measured in sequence with few runs, not alternately, so differences of 30 ms are noise. Each list starts with
the cluster's first takeover. Temporary log statements gave the times of the steps.

| Step | Machine | Writable, ms | Its own effect |
|---|---|---|---|
| A follower, and packed producer entries | Isolated | 919, 611, 414, 455 | 6 to 7 MB of state read. The load also fell from three groups to one |
| The benchmark stops polling the controller, and a target writes 8 frames at once instead of 2 | Shared | 459, 301, 308 before; 445, 243, 200 after | A correction of the method as much as a gain: the polls took a large part of the leader's CPU time |
| The fence promotes the follower, commits are merged, and `optimize` trains on a takeover | Isolated | 721, 285, 281 | The assignment had taken 12 to 48 ms. The last commit followed the last transfer by 140 to 230 ms under load before, and 20 to 45 after. The training was not measured alone |
| A child process holds the address space | Shared | 255, 199, 160 | The controller's connection closes after 10 to 21 ms instead of 60 to 130 |
| Short scans of both rings' ends | Separate machines | See [Failover](../../docs/internals/failover.md#measurements) | 2 to 5 MB read instead of 18 to 25. Recovery took 72 to 179 ms instead of 183 to 501, on different sets of machines. One of nine found a header beyond the end, read 17 MB and took 316 ms |

With all steps and `wal.follower.memory.bytes=0`, four isolated kills took 1,101, 305, 468 and 473 ms and read 26 to 29 MB of state. With the
follower, the first four took 657, 325, 272 and 273 ms. So the follower alone gains about 150 ms, and packing alone removes two thirds of the reads.
The follower's CPU cost in the steady state was not measured.

## The follower

| Option | Outcome |
|---|---|
| Keep snapshots and descriptors as bytes, and let the new owner apply both | Not built. The recoverer needs each tail's end offset, runs and open transactions, which come from the descriptors. Up to 8 MB of them would be applied during the clients' pause, by cold code |
| Apply descriptors as they arrive, and keep producer entries packed until a batch needs them | Chosen. An idle partition's entries are followed, forwarded and stored as bytes. The new owner decodes every table on first use |

Two cases needed a guard, and `simulation/check-guards` removes each. A ring that has wrapped over a slow follower looks like a ring that ends
there, so the follower restarts at the marker. A partition's first tail has no snapshot, so a follower whose view lacks the topic would skip
it, and the recovery would then serve an empty log. It remembers such batches and restarts once the topic appears.

Packing stores the XOR of each word with the previous entry's, without leading zero bytes. It knows nothing of the entry's fields. The
benchmark's idle producers have one batch each, which packs better than the five of an active producer.

## The kernel frees memory before it closes sockets

| A killed JVM with | Its socket closed after, ms |
|---|---|
| No data | 10, 11 |
| 1 GiB of direct memory in huge pages | 54, 63 |
| The same in small pages | 234, 180 |
| 500 MB of ZGC heap | 63, 71 |

The watchdog dies sooner, but it cannot tell the controller without an RPC client, and the clients' sockets would stay open. A child that
shares the address space moves the freeing after the closing, and needs no privilege. Its cost is a second line in `ps` with the broker's
resident size. If the broker is killed between the clone and the next system call, the child never exits.

The first version blocked all signals in the cloning thread, so that the child would inherit the mask. A safepoint poll raises SIGSEGV, and the
kernel kills a process that has it blocked, so a broker sometimes exited at its start with an empty log. Under frequent safepoints, 42 of 60
starts failed, and none of 60 after the fix.

## 300,000 idle partitions

The guess was that hash collisions and scans limited the rate. With both removed, the isolated machine took 17.5 s under a profiler, against
15.7 s before without one, so the guess was wrong. A fully mixed hash also costs a cache miss per partition, so a topic's partitions now
get adjacent buckets. With that and the merged commits, the shared machine took 6.5 s, and the isolated one 11.3 s. Each is one run.

## What remains

- **The first takeover of a cluster takes two to three times as long as later ones.** Its code is interpreted, and the compilers of all JVMs
  start at once. In production most takeovers are first ones.
- **Four commits or transfers run in sequence.** Sending the states while the end is committed would save about 20 ms. It was not built.
- **Beside 20 drains, six runs took 0.6 to 3.0 s.** That was before the short scans, on two surviving brokers with 4 cores each, which received
  all 1,500 partitions. In the slowest run the recoverer read 35 MB of state, so it had not followed or had just restarted. The drains had
  begun 100 ms earlier, and a draining follower is replaced at once; whether that was the cause was not checked.
- **A move's slowest acknowledgement is usually one client backoff.** The source refuses a producer's requests over several milliseconds. After the
  first refusal, the Java client sends a new batch to the target, which overtakes the others. The target refuses it, and the client waits
  `retry.backoff.ms` (100 ms). In 20 moves, 116 batches were redirected and 45 were refused that way. Releasing a connection's refusals
  together, or forwarding its batches, is the next step. Neither was built.
- **One healthy broker was evacuated for `CLIENT_NETWORK`,** 19 s after it had taken partitions over, while no producer ran and one consumer read the
  backlog. The cause was not found.
