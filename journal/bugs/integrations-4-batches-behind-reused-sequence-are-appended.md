# integrations-4: the batches behind a refused reused sequence are appended

**State:** open. Fixed for a producer's first such restoration.
**Test:** `appendsNoBatchBehindAReusedSequenceInARestoredTopic`, in `BatchAdmissionTest` and `SequenceRestartTest`
**Expected-to-fail test:** `BatchAdmissionTest.appendsNoBatchBehindAReusedSequenceAfterASecondRestoration`

**Found by** an independent tester of clients, in 2 of 2 runs, with a protocol-level client that behaves like franz-go. franz-go itself was not run.

**How it showed.** The trigger is that of [undo-8](undo-8-sequence-restart-across-restoration.md), with five batches in flight. The restored topic had sequences 0 to 19, and the producer continued at 18.
Sequences 18 and 19 were refused, and 20 to 22 appended. The client sent all five again in a new epoch, so three records were stored twice and out of order.

**Cause.** The log appends each batch that has the expected sequence. `SequencePolicy` refuses the earlier ones afterwards, on the network thread.

**Fix.** Such a producer's first append to a restored partition needs the proof that it is its oldest unacknowledged batch, as in [undelete-2](undelete-2-sequence-gap-after-restoration.md).
The first guess was that this needs a new stored flag, because a move must not forget who has appended. The hash of undo-8 already is one: franz-go's batches have a retained hash only after the restoration.
So a batch with a retained digest waits if its producer's newest batch has none. The finder's script holds in all 13 cases.

| Rejected option | Reason |
|---|---|
| Remember the refusal at the owner | The refused batch may have gone to a former owner |
| Require the proof once per owner, without storing it | Each move would cost two attempts. The log cannot tell franz-go from Sarama, which by default makes only four |

**Cost.** That first batch gets `NOT_ENOUGH_REPLICAS` twice, unless the producer begins a new epoch. franz-go refreshes its metadata before each retry, which can take seconds.
An evicted producer of another client with hashes, which is also older than the restoration, pays the same. Java, librdkafka and transactions are unaffected. No format changes.

**What remains.** A producer whose newest batch already has a hash is not delayed. That is one that repeats the whole trigger with a second restoration, or a franz-go under another software name.
**Left to try:** store each partition's end offset at its latest restoration, and compare the newest batch's offset with it.

**Changed test.** The former expected-to-fail test sent no digest, which is Java's request and needs no delay. It now sends franz-go's.
