# reading-3: a home stores a batch twice on a linked topic

**State:** fixed.
**Test:** `ProduceForwarderTest.keepsTheSequenceOfAStoredBatchWhoseRepetitionIsRefused`, `LinkFailureTest.aRelayedWriteIsAcknowledgedOnlyWithItsCopyAndRefusedDuringABacklog`

**Found by:** The design review of `d57fd0fe`, by reading. A tester then reproduced it.

**Trigger.** The owner dies during a backlog, after the source has stored a batch. All 16 batches in flight were stored twice.

**Cause.** The home took the next owner's `NOT_ENOUGH_REPLICAS` as proof that the batch was absent, and gave it a new sequence.

**Fix.** A batch that may be stored keeps its sequence. Nothing is relayed during a backlog.

**Script.** `linking/home-relay-duplicate.py` of the bug reports now holds without any acknowledged write, so it proves little. Its `--control`, which kills the owner without a backlog, revealed [linking-10](linking-10-hashed-copy-corrupts-descriptors.md).
