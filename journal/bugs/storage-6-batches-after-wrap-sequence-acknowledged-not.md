# storage-6: batches after the wrap of a sequence were acknowledged and not stored

**State:** open. The loss is fixed.
**Expected-to-fail test:** `SequenceWrapTest`

**Found by** the independent test of storage. A Java producer had one batch refused just before sequence 2^31. All its later
sends succeeded with offset -1, and none was stored.

**Cause.** `ProducerTable.checkSequence` took any lower sequence for an old duplicate if the partition had enough offsets. A batch
just after the wrap appeared to be 2^31 records old.

**Fix.** A duplicate is at most 2^30 sequences old, and within the sequences that the entry knows to be stored. `HandoffBatches`
had the same mistake, and its matches now have the same bound.

**Failed attempts.**

- A plain modular distance loses data. If an expired producer's sequence 0 overtakes the batch before the wrap, it is appended as
  the start of an epoch, and the overtaken batch would count as stored.
- The bound alone duplicates data. `model/restarts.pml` found a stored batch from before the wrap whose retry got a sequence error.
  The entry now records that it has seen the wrap, and only then is the distance modular.

**Cost.** None. The flag shares the field that [clients-1](clients-1-new-records-acknowledged-old-duplicates.md) describes. A producer with transaction markers has no
flag; such a retry gets a sequence error, which aborts its transaction.

**Test.** `DuplicateEvidenceTest.refusesBatchesThatOvertakeAcrossTheWrap`.

**What remains.** The batches in flight at the wrap can fail. The Java client orders retries by comparing sequences as plain integers
(`RecordAccumulator.insertInSequenceOrder`), so it repeats the batch at 0 and never the one before it, until they expire. Storing that batch would reorder
the records, and acknowledging it would lose them. The script passed once, and once ended with 2: four sends failed, and every acknowledged record was stored.
`SequenceWrapTest` shows this with a plain move, and is expected to fail.

**Why no response helps.** Once the client has queued both batches for a retry, it sends only the later one. A success loses or reorders the earlier batch, a retriable error repeats the request, and
any other error fails the send. Only a new epoch before the wrap would avoid that state. A broker can force one only with a sequence error, after which Java renumbers its unacknowledged batches,
so a stored one whose response was lost is stored twice. That trades a reported failure for a silent duplicate. The order of retries is the client's own, so a change of leader on Kafka has the same trigger.
