# promises-1: librdkafka's abort succeeded for a committed transaction

**State:** fixed.
**Test:** `SequenceRestartTest.directsLibrdkafkaToANewEpochAfterAnAbortWithoutPartitionsUnlessACommitPrecedesIt`

**Found by** the independent check of the promises of 0.3.0. A coordinator was killed between storing a commit and answering, and its host name
stopped resolving. The client aborted with success, and the application stored the records again.

**Cause.** The fix of [invariants-4](invariants-4-abort-after-coordinator-move-ended-librdkafka.md) assumed that this client never aborts after it has sent a commit.

**Fix.** An abort that finds a committed transaction gets `INVALID_TXN_STATE` from every client, as on Kafka. Replacing it only on the connection
that carried the commit's response was rejected: a written response is no proof that the client has used it.
[The audit](../decisions/client-profile.md#audit-of-the-replaced-errors) covers the other replaced errors.
