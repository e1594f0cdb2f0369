# Compiler profiles in the start-up cache

## Problem

The compilers take 1.5 to 1.9 of a broker fleet's 16 CPU s/GB in its first minute ([the profile](cpu-roofline.md)). JDK 25 can store method profiles in the cache that
`tidelog optimize` creates. A JVM then compiles the recorded methods as soon as their classes are initialized, without profiling them again.

## Options

One run each, all verified, with at most 0.08 cores of steal time. CPU is that of brokers and controllers, in s/GB.

| Training | Measured load | Without a cache | With it | Optimizing compiler; network threads' user time |
|---|---|---|---|---|
| Each role in its own process, on the measured load itself | *fleet*, 25 MB/s from light clients, one broker, on a shared machine | 20.0, 19.7 (the second while recording) | 17.6 | 2.1 to 0.7; 4.6 to 4.1 |
| All roles in one JVM, 30 s of *fleet* and 10 s of *fanout* from light clients in another process | *fleet*, 75 MB/s from Java clients, three brokers | 15.6 | 17.9 | 1.2 to 2.0; 4.0 to 4.8 |
| The same | The same on one broker | 8.3 to 8.7 | 10.5 | 0.5-0.8 to 1.9; 2.1-2.4 to 2.8 |
| The same | *gateway*, 200,000 requests/s | 23.2 | 23.7 | 0.3 to 0.6; 6.1 to 5.4 |

The first row is the upper bound, 11%. Even there the compiler's total since the start stayed at 15 s: the work only happens earlier.
With a training that an installation can run, brokers needed **15 to 25% more** CPU under stock clients, and the optimizing compiler 38 s instead of 32 since the start.
The likely cause, not traced, is that code compiled for the training's requests is discarded on other ones, and compiled again from a profile that is partly wrong.
The p99 of the first second of load did not improve on three brokers (457 against 408 ms). On one it did (295 against 442 to 537 ms).

The cache also removes the collections that class loading triggers during the start. The first one then fell into the traffic, and copied all start-up objects in 98 to 152 ms on a busy host.

## Decision

The cache keeps holding only classes. A training on the benchmark's own clients would lower the benchmark's figure and raise other users' cost.
Commit `484a2e3a` has the training load and `optimize --load-seconds`, which a later commit removes.
