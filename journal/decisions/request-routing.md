# Any broker answers the coordinator APIs

**Problem.** After `NOT_COORDINATOR` or `NOT_LEADER_OR_FOLLOWER`, stock clients crashed (acceptance-5), failed for 15 minutes (drivers-3), reordered commits
(coordinators-15), hung (clients-8) or never started (reports-3). The files of those bugs record the failed workarounds for single clients.

**Choice.** `RequestRouter` wraps the existing handlers, inside the ACL check. A `RequestLayout` says how an API divides by owner, and `RoutedRequest`
repeats what the owners refuse. The handlers still refuse as before, which also gives the answer once holding ends. A call between brokers for each API was
rejected: the tunnels already carry the principal and the connection's state.

| Script | 0.3.0 | With routing |
|---|---|---|
| coordinators-15: moves that rewound a commit | 7 of 15 | 0 of 15 |
| reports-3: records of each consumer | 0 of 90 | 90 of 90 |
| drivers-3: clients that failed for over 15 s | Not run again | 0 of 7 |
| acceptance-5, with named partitions | SIGSEGV | Success |

These hazards were found by reading, and each has a rule:

| Hazard | Rule |
|---|---|
| A commit without a response may still be queued at a live owner, and run after a later one | Repeat a write only in a later leader epoch |
| A paused broker resumes with commits that their clients have superseded. The fence used to stop them | Forward only with the evidence that Fetch needs, and only for an open connection |
| ConsumerGroupHeartbeat is a difference. A repeated one would lose a revocation, or fence its member | Hold it during a handoff, but never repeat it |
| A description holds its listing memory while it waits for a peer, whose descriptions wait for this broker | Forwarded requests have their own executors |
| Forwarding resets the age of a deletion up to the high watermark | Forward it only in its first second |
| An offline partition would delay every lookup by the whole hold | Share `PartitionOutages` with Produce and Fetch |
| `StalledOffsetCommits` closes librdkafka's connection, and would close only a tunnel | Its AddOffsetsToTxn is not forwarded |
| A Java Admin client would keep a leader until it has exited (clients-6) | A draining broker refuses Java clients |

**Cost.** A client never leaves a former coordinator while that broker runs, so it pays one hop. A local commit or OffsetFetch is serialized and parsed once more,
because its handler modifies the request. Neither was measured.
