# epochs-3: librdkafka 2.8.0 crashes after a topic's re-creation

**State:** open. Not tried.
**Expected-to-fail test:** None in CI, which lacks that release

**Found by** the independent check of the fix of [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md). It also crashes with the previous release. Six other releases of the client did not.

**Likely cause.** A use after free in its metadata cache, which its changelog lists as fixed in 2.10.0. No stack trace confirms that.

**Not fixed,** and no change was tried.

**Test.** `FAULTS=recreate findings/epochs/aborts_under_faults.py` needs that release, which CI does not install.
