# What an idle controller costs

## Problem

Three controllers took 2.0 of the main benchmark's 23 CPU s/GB, although they are not on the data path. With 120 idle brokers the
leader used 0.59 cores.

No method stood out in a profile. The three processes woke up 560 times a second, at 0.2 ms each on an idle machine and 0.5 ms on a busy
one: code that runs ten times a second is interpreted for minutes, and always finds cold caches. One Raft heartbeat woke five threads
on a follower. So the lever is the number of wake-ups, and then the compiler.

## Changes

| Change | Wake-ups that it removes |
|---|---|
| The leader's event loop repeats the bytes of its last heartbeat, and a follower's answers an exact repetition itself | Those of three Ratis threads on each follower, and of the appenders. Any other reply, a new entry or 2 s return to Ratis. 0.3.0 takes a repetition for an ordinary heartbeat |
| The brokers' heartbeats wait in a queue, with their arrival time | Two for each heartbeat |
| A settled fleet is reconciled once a second, and its sessions four times | Six a second, and nine of ten passes over all brokers and volumes |
| The mirror's I/O runs on the state's thread | One for each request and reply |
| All update polls share one timer, and so do the polls for the leader's term | Two or three for each poll |
| A clock report relies on a confirmation of the term that is up to 1 s old | Two RPCs for each report. Its answer may be 5 s old anyway |

Detection is not slower: the ticks return to 100 ms as soon as a heartbeat could be overdue before the next one, and a report with a slow
measurement bypasses the queue.

## The JVM

Three controllers and three idle brokers on four cores of an otherwise lightly used machine, in three windows of 20 s from 20 s after the start. The four
clusters ran side by side, before the last two changes above.

| Build | Cores of all three | Wake-ups a second | State's thread with a million partitions; loading 400,000 |
|---|---|---|---|
| 0.3.0 | 0.102 to 0.114 | 540 to 570 | |
| Fewer wake-ups | 0.072 to 0.083 | 340 to 380 | 0.29 cores; 463 ms |
| **Also early first-tier and late second-tier compilation, and no G1 refinement or monitor deflation threads** | 0.049 to 0.054 | 255 to 280 | Not run; 429 ms |
| The same, without the optimizing compiler | 0.037 to 0.041 | 270 | 0.69 cores; 948 ms |

The last row is the cheapest when idle, but halves the capacity of the one thread that limits a cluster's size. An operator of a small
cluster can choose it with `jvm.options=-XX:TieredStopAtLevel=1`.

What remains is flat: the RPC path of ten Raft heartbeats a second for each follower, the mirror's heartbeats, and a poll in Ratis every 100 ms that cannot be configured.
Longer intervals would slow elections, or the detection of a live cluster by a restore.

## Elections

The same review showed that a killed leader was replaced only after 0.72 to 0.83 s. Ratis's follower sleeps for a whole random timeout
before it looks at the last heartbeat, so it often needs two. A follower whose connection from the leader closes, and whose next call to it fails,
now ages that heartbeat and becomes a candidate, in the order of the ids. The new leader serves after 0.12 to 0.21 s (nine kills).
This only shortens a timer: the pre-vote still fails while a majority hears from the leader. A silent leader takes as long as before.
