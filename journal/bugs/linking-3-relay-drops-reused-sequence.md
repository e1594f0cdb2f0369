# linking-3: a reused sequence is acknowledged through the relay and never stored

**State:** fixed.
**Test:** `LinkFailureTest.newRecordsWithAUsedSequenceAreRefused`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** KafkaJS reuses a sequence after a failed send. The new record got the earlier one's offset.

**Cause.** The source compares only sequences, and the copy kept no hash of the records.

**Fix.** The copy hashes the relayed batches of such clients, and stores 26 bits in the WAL entry's digest. The producer table compares before the relay, and again after the copy. The hash outlasts moves and the promotion.

**Script.** `linking/relay-reused-sequence.py` of the bug reports held in 3 of 3 runs.
