# refusals-1: a committed transaction lost its first batch after another broker froze

**State:** client defect.
**Expected-to-fail test:** `SequenceRestartTest.withholdsSuccessAfterAReusedSequenceThatMissedTheOwner`

**Found by** the independent check of the fixes of [invariants-1](invariants-1-committed-transaction-lost-records-passed-retries.md) and [invariants-4](invariants-4-abort-after-coordinator-move-ended-librdkafka.md). The earlier code loses the same.

**Cause.** That of the rest of [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md). A forced metadata refresh refused the batch with reused sequences, and librdkafka inferred its success from its successor's.

**Fix.** The new epoch after each abort, which invariants-2 describes with its tests and its limit. The script is `findings/refusals/refresh_hides_refusal.py`.
