# recheck-7: a delayed DeleteTopics deleted a re-created topic

**Found by** a test of a lead of the independent check that found [recheck-1](recheck-1-queued-retry-config-change-undid-later.md). A request waited at a broker while the topic
was deleted and created again elsewhere. It then deleted the new topic, altered its configs or added partitions to it.

**Cause.** The request resolves the name in the current view. The new topic's id had no change after the request's base version, since a creation recorded only the name.

**Fix.** A creation also writes the key of the topic's id (`ConflictKey`).

**Test.** `StaleAdminRequestTest.keepsATopicThatWasRecreatedWhileARequestWaited`.
