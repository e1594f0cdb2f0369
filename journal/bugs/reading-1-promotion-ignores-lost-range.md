# reading-1: a promotion ignores the copy's lost ranges

**State:** fixed.
**Test:** `LinkFailureTest.aLostWalStopsTheTopicAndNamesThisCluster`

**Found by:** The design review of `d57fd0fe`, by reading. A tester then reproduced it.

**Trigger.** `abandon-wal` discards copied records. A promotion lacked 1,000 of 1,100.

**Cause.** The link compared only ends.

**Fix.** A lost range fails the topic, and names this cluster as the cause. The owner repeats that command until it has an effect, and a promotion needs a running copy.

**Script.** `linking/copy-lost-range.py` of the bug reports held in 3 of 3 runs.
