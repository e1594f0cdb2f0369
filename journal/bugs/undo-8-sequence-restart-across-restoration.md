# undo-8: a producer that restarts its sequences in a topic's successor can lose batches in the restored topic

**State:** fixed.
**Test:** `SequenceRestartTest.refusesUsedSequencesAfterARestartInAnotherTopicOfTheName`, which sends franz-go's requests. franz-go itself was not run.

**Found** by reading, from a lead of the independent test of `undelete`.

**Trigger.** A franz-go producer that addresses topics by name purges a deleted topic, and so restarts at sequence 0 in a new topic of that name. That one is deleted, the first is restored, and the producer continues without another purge.

**Cause.** The restored partition still has the producer's higher sequences, so it took the next batches for retries. It compared franz-go's records only at sequence 0.

**Fix.** The topic already knows which producers precede such a restoration. Each of their batches now gets a hash if the client restarts at sequence 0, and an apparent duplicate
succeeds only if its hash is the stored one. Otherwise it gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the client continues in a new epoch.
Forgetting the earlier sequences instead would need the restoration's offset in each partition's durable state.

**Cost.** Those producers take 128 bytes in each partition instead of 64. A true retry of a batch from before the deletion has no stored hash, and is stored again.
