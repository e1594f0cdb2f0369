# epochs-2: a repeated `abort_transaction()` can return early

**State:** open. Not tried.
**Expected-to-fail test:** `system-tests/scripts/reproductions/resumed_abort_returns_early.py`

**Found by** the independent check of the fix of [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md). The next call then fails with `_STATE`. No record was lost.

**Cause.** A race inside librdkafka, if the abort completes just as a call that timed out is repeated.

**Not fixed,** and no change was tried. The previous release shows it too, but less often: with a call timeout of 2 ms, in 3 of 24 producers instead of 8.
The fix of invariants-2 stays, because it prevents lost records.

**Test.** `system-tests/scripts/reproductions/resumed_abort_returns_early.py` is expected to fail.
