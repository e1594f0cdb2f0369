# promotion-1: a promotion misses writes that Kafka has acknowledged with acks=1

**State:** fixed.
**Test:** `SourceTopicClientTest.anEndComesFromTheCurrentLeader`

**Found by:** A new tester of the fixes to links.

**Trigger.** A source partition is below `min.insync.replicas`, so its high watermark stands still. The promotion succeeded without 63 acknowledged records.

**Cause.** The link compared high watermarks.

**Fix.** It asks for the leader's log end, with the replica id -2. Uncommitted records count as lag or as stranded.

**Script.** The tester's script held in its one rerun.
