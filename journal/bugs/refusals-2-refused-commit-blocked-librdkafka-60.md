# refusals-2: a refused commit blocked librdkafka for 60 s

**Found by** the independent check of the fixes of [invariants-1](invariants-1-committed-transaction-lost-records-passed-retries.md) and [invariants-4](invariants-4-abort-after-coordinator-move-ended-librdkafka.md), the first of which caused it.

**Cause,** inferred. The batch behind the refused one got a retriable error, and the client held it until its timeout.

**Fix.** With the new epoch of [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md), the client reuses no sequence, so nothing is refused. The script is `findings/refusals/refused_commit_blocks.py`.
