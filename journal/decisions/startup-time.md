# Start-up time of the local cluster

## Problem

`./tidelog up` must be ready within 15 s. On 32 cores it took 9 s, but on two it took 19 to 24 s. Eight JVMs load 5,500
to 9,200 classes each, which cost 30 to 37 s of CPU. The modeled creation and attachment of a volume adds 2.5 to 5.5 s
that cannot begin before a broker has registered.

## Options

CPU seconds of all nodes until ready, on a busy 32-core machine, one run each. Brokers still used G1.

| Option | CPU | Outcome |
|---|---|---|
| None | 38.8 | |
| C1 only (`-XX:TieredStopAtLevel=1`) | 26.4 | Rejected: it gives up the optimizing compiler under load. Only tests use it |
| Class data sharing from a recorded class list | 27.5 | The list must be recorded somewhere, or be committed and go stale |
| The same with `-XX:+AOTClassLinking` | 24.3 | Led to the JDK's ahead-of-time cache, which does this from a training run |
| Several nodes in one JVM | not tried | Every node must be its own process |
| Shorter volume delays | not tried | They model the cloud |

On an idle machine limited to two cores, three runs each, class data sharing alone took `up` from 19.1-23.7 s to
15.3-16.7 s, which still missed. On 32 cores it went from 8.6-9.1 s to 6.8-7.9 s.

## Decision

`tidelog optimize` runs all four roles in one JVM until they are ready, and stores the ahead-of-time cache beside the
jars. A checkout's build does so only below eight cores, where it is needed. The command line also builds only the
selected subcommand instead of the whole tree; that gain was not measured by itself.

On two 2-core virtual machines, slower than the one above, with three alternating runs on each and ZGC brokers, the caches
took the nodes' CPU from 55-63 s to 22-44 s, and the median `up` from 32 s to 22 s. One run of six met the target.
The spread with the caches is unexplained. The next steps are a profile of such a start, and launching the brokers only
after the controllers, so that they register and the volume delays begin earlier.

## What went wrong

- The first cache held machine code for call adapters, and a broker logged that it could not link one. Such code is also
  specific to the CPU, which matters for a container image. `-XX:-AOTAdapterCaching` leaves it out.
- Brokers later changed to ZGC, which cannot use a cache made with compressed object pointers. That needed a second
  cache, until brokers [returned to G1](broker-collector.md). `ArchiveTest` asserts that every node has mapped one.
- The caches are valid only for one JDK build, so the archive cannot contain them.

## Runs for release 0.1.0

| `time tidelog up --detach`, new default cluster | Until ready | Resident memory when idle |
|---|---|---|
| 32 cores, shared with other work; three runs | 9.7-10.1 s | 1.2 GiB |
| 2 cores, idle; six runs | 30-34 s | 1.3 GiB |
| 2 cores after `optimize`, which takes 45 s there; six runs | 14.5-26 s | 1.4 GiB |

All are virtual AMD EPYC machines.
