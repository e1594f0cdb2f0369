# coordinators-9: a KIP-848 group lost a quiet partition's offset when its last member left

**Found by** the independent test of the coordinators. With a retention of 60 s, a member committed, stayed for 65 s and closed.
The offset was gone 5 s later.

**Cause.** Kafka counts a consumer or streams group's retention from the commit, and stores no time at which the group became empty.
Reading that code showed the opposite mistake for classic groups: an empty one counts only from that time, so an operator's reset
of its offsets could expire at the next check.

**Fix.** An offset expires only after both intervals (`RetainingOffsetManager.cleanupExpiredOffsets`). The first periodic check that finds
the group empty stores the time as a tagged field of its assignment metadata (`EmptyGroupTimes`), so moves do not restart it. Kafka
replaces that record whenever the last member leaves, and the previous release ignores the field. Rewriting all offsets instead would cost
one record for each, and needs a mark too.

**Cost.** One small record for each emptied group, and an expiry that is up to one check interval (10 minutes) later.

**Tests.** `CorrectedShardTest.countsTheRetentionFromTheLatestDepartureOfTheLastMember` and `keepsANewCommitOfAClassicGroupThatHasLongBeenEmpty`.
