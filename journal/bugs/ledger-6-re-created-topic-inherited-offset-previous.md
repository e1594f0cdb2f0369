# ledger-6: a re-created topic inherited an offset of the previous release

**Found by** the independent test of the core. `8f42828f` had stored an offset with a retention time. After the upgrade, the topic was re-created while
a transaction had that key pending.

**Cause.** A key with a pending offset gets no tombstone, because that offset may belong to the new topic. OffsetFetch hides the committed one by its topic id,
but this one had none.

**Fix.** The coordinator remembers the topic ids of transactional offsets. Such a key gets its tombstone if no transaction has named a topic of that name that still exists.

That left the offset if a transaction reached the new topic before the coordinator had applied the deletion, and then aborted. At its load, the coordinator now notes the id
of each topic that has such an offset. Until it has applied that topic's deletion, TxnOffsetCommit for another id of that name gets `COORDINATOR_LOAD_IN_PROGRESS`.

**Rejected.** Storing the old offset again with the deleted topic's id: Kafka prefers the later record, so it would override the transaction's commit.

**Cost.** One retry of such a request.

**Tests** in `CorrectedShardTest`, which fail without the fix: `deletesAnOffsetWithoutTopicIdBesideAPendingOne` and
`refusesATransactionInARecreatedTopicUntilAnOffsetWithoutTopicIdIsDeleted`.
