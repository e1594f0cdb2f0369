# ledger-6: a re-created topic inherited an offset of the previous release

**Found by** the independent test of the core. `8f42828f` had stored an offset with a retention time. After the upgrade, the topic was re-created while
a transaction had that key pending.

**Cause.** A key with a pending offset gets no tombstone, because that offset may belong to the new topic. OffsetFetch hides the committed one by its topic id,
but this one had none.

**Fix.** The coordinator remembers the topic ids of transactional offsets. Such a key gets its tombstone if no transaction has named a topic of that name that still exists.

**Limit,** by reading. The offset stays if a transaction reaches the new topic before the coordinator has applied the deletion, and then aborts.

**Test.** `CorrectedShardTest.deletesAnOffsetWithoutTopicIdBesideAPendingOne`, which fails without the fix.
