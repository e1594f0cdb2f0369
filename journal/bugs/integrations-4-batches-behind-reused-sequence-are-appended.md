# integrations-4: the batches behind a refused reused sequence are appended

**State:** open. No fix has been tried.
**Expected-to-fail test:** `BatchAdmissionTest.appendsNoBatchBehindAReusedSequenceInARestoredTopic`

**Found by** an independent tester of clients, in 2 of 2 runs, with a protocol-level client that behaves like franz-go. franz-go itself was not run.

**How it showed.** The trigger is that of [undo-8](undo-8-sequence-restart-across-restoration.md), with five batches in flight. The restored topic had sequences 0 to 19, and the producer continued at 18.
Sequences 18 and 19 were refused, and 20 to 22 appended. The client sent all five again in a new epoch, so three records were stored twice and out of order.

**Cause.** The log appends each batch that has the expected sequence. `SequencePolicy` refuses the earlier ones afterwards, on the network thread.

**Left to try.** An old producer's first append to a restored partition could need the proof that it is its oldest unacknowledged batch, as in [undelete-2](undelete-2-sequence-gap-after-restoration.md).
The partition would have to store which producers have appended since the restoration, because a move must not forget it, and their entries have no free bit.
