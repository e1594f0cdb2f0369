# tunnels-4: a reader never answers a group request whose hold has ended

**State:** fixed.
**Test:** `LateWriteTest.refusesACommitAtAReaderThatFindsNoCoordinator`

**Found by** the tester of forwarding, on `fda5d9f0` and on 0.4.0. After a cut of 17 s between a reader and the coordinator, OffsetCommit, OffsetFetch and Heartbeat got no response, and blocked their connection.

**Cause.** Once the hold ends, the node's own handler gives the refusal. The group handlers first wait for the coordinator's start, which never happens on a reader.

**Fix.** A reader answers `NOT_COORDINATOR` itself for every group id and transactional id that it cannot forward.
