# invariants-2: librdkafka inferred the success of a batch with reused sequences

**Found by** the independent test of invariants. After an abort as in [invariants-1](invariants-1.md), a batch that matched no stored one
was reported as delivered without an offset, and its transaction committed without it.

**Cause.** `RetryTracker` made its sequence error retriable. The next batch had the expected sequence, and librdkafka takes a success as an acknowledgement of all queued earlier batches.

**Fix.** Such a batch has the status `REUSED_SEQUENCE` too. Its error is chosen last, so neither `RetryTracker` nor a retired WAL's `REQUEST_TIMED_OUT` replaces it.
The cost is that of invariants-1.

**Still open,** by reading, and not seen with a real client. The batch can get a retriable error before the partition checks it, from a former owner or a failed verification,
or its refusal can be lost. If its successor is then acknowledged before the retry, librdkafka infers the same success. The successor must start exactly at the expected sequence.
Its request equals the first one of a correct transaction, so the partition cannot refuse it.

| Untried remedy | Risk |
|---|---|
| `INVALID_PRODUCER_ID_MAPPING` after every abort of librdkafka, which forces a new epoch | A version that does not recover from this error could never abort |
| `DUPLICATE_SEQUENCE_NUMBER` instead of success for all its batches after an abort, as for a resumed producer | The producer's entry does not record an abort |

**Tests.** Those of invariants-1, `CASE=implicit commit_after_abort_loses_records.py` and `aborts_during_kills.py`.
`SequenceRestartTest.withholdsSuccessAfterAReusedSequenceThatMissedTheOwner` is expected to fail.
