# trace-2: a resumed producer's late retry was refused although it was stored

**Found by** an independent check of client traces. A Java producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` for a stored batch until
its delivery timeout.

**Cause.** The entry of a producer that had resumed above sequence 0 did not record where, so no sequence before its last five
batches counted as stored.

**Fix.** The entry has its first stored sequence, in the field that [clients-1](clients-1-new-records-acknowledged-old-duplicates.md) describes. That is unknown for a producer
that has a transaction marker or resumed under the previous release, whose retries rely on the offsets of [J31](J31-send-succeeds-offset-1.md).

**Test.** `DuplicateEvidenceTest.recognizesOldBatchesOfResumedProducerFromItsFirstStoredSequence`.
