# handbook-5: an old record without a key in a compacted topic stopped the copy of all topics

**Found by** the independent test of the operator's procedures. MirrorMaker's task ended with `InvalidRecordException`.

**Cause.** A compacted topic refuses a record without a key, as Kafka's protocol requires. The guide had no step for a topic that became compacted after such a record.

**Fix.** The guide's procedure for a refused record covers it: the topic is neither compacted nor expired until the switch.
The change is made on both clusters, because MirrorMaker would revert it on Tidelog alone.

**Cost.** The topic grows on both clusters until the switch.

**Test.** `findings/handbook/null_key_stops_copy.py`, which now applies the remedy that it finds in the guide. Its checks are unchanged. No test in CI covers it.
