# linking-2: the relay skips a batch that librdkafka then reports as delivered

**State:** fixed.
**Test:** `LinkFailureTest.aBatchNeverOvertakesOneThatHasTimedOutEvenIfTheSourceForgetsItsProducer`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** The source is down beyond the request timeout, and forgets the producer. The first batch times out, and the second is stored.

**Cause.** The relay assumed that the source knows every producer that the copy knows.

**Fix.** The copy's producer table checks each sequence first. A batch that follows one in flight is sent only once the source has stored that one.

**Script.** `linking/relay-skips-batch.py` of the bug reports held in 3 of 3 runs.
