# linking-10: the hash of a relayed batch makes its WAL unrecoverable

**State:** fixed.
**Test:** `LinkFailureTest.theHashOfARelayedBatchSurvivesATakeover`

**Found by:** A comparison of `linking/home-relay-duplicate.py --control` with release 0.4.0, after the fix of `linking-3`. No release has it.

**Trigger.** KafkaJS writes through the relay, and the owner is killed. The recovery failed with `CorruptWalException`, and the partitions stayed offline. The script passed nevertheless, because it reads only the source; its 16 failed sends were the only sign.

**Cause.** The digest's upper bits were taken for unused. But a packed descriptor keeps its flag in the size of that word, which must therefore be below 8 bytes. No simulated client of a link has digests, so 600 seeds missed it.

**Fix.** Such a descriptor is not packed. Release 0.4.0 reads that form.
