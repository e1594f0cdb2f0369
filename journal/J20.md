# J20: the checker excused any sequence error after a purge

**Found by** the independent review of the tests. librdkafka before 2.3 ends if its first send after `purge()` times out and
the retry gets a sequence error. The checker excused that during any fault, without checking that the error was right.

**Fix.** The trace has the refused batch's base sequence. It must exceed the number of that producer's records in the final
log, which proves the gap. `RunChecksTest.detectsSequenceErrorWithoutAGapDuringAFault` shows the violation. An aged run
with 152 faults met the client's defect twice, both times with a real gap.

The defect in the client remains: `findings/limits/timeout_after_purge_is_fatal.py`.
