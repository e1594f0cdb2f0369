# specs-8: the default link includes topics that the source's brokers write

**State:** fixed.
**Test:** `SourceOptionsTest.anUpdateChangesOnlyTheGivenOptions`

**Found by:** The review against outside specifications, at `d57fd0fe`. It was not reproduced.

**Trigger.** A promotion would ask to stop a producer that is Kafka itself.

**Cause.** Metadata marks only three names as internal.

**Fix.** The default pattern omits `__remote_log_metadata` and `__amazon_msk_*`. Omitting every name with two underscores would silently leave out users' topics.
