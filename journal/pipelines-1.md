# pipelines-1: Sarama before 1.48 lost acknowledged records after a move

**Found by** the independent test of clients and connectors. One move lost 15 to 39% of an idempotent `AsyncProducer`'s records, and the loss did not end. Kafka lost 2%.

**Cause.** Those versions send the records that they buffered during a retry with sequence 0, and keep old sequences in a new epoch. The partition took them for retries.
`RetryTracker` made each sequence error retriable, which started another retry.

**Fix.** `SaramaSequenceGuard` takes a changed batch at sequence 0 as evidence of that defect. It then answers the producer's apparent duplicates and gaps with a
sequence error, which Sarama reports without a retry.

| Versions 1.38.1, 1.45.2 and 1.46.3, one run | Acknowledged | Lost | Stored twice | Failed |
|---|---|---|---|---|
| One move of 12 partitions | 74,667 | 0 | 0 | 36 |
| Five kills | 302,086 | 0 | 4 | 13,671 |

Version 1.62.0 had no failure in either run.

A reused sequence above 0 is found by [a comparison with the stored batch](invariants-3.md).

**What remains.** With its own `ClientID` and a `Version` below 2.4, Sarama sends no name. Until its connection has shown a reuse, a reused sequence above 0
whose offset the partition no longer has still passes for a retry. It cannot be refused for every client, since others resend a batch after a sequence error,
and would store it twice. The four duplicates were not traced; these versions form new batches after a disconnect.

**Tests.** `SequenceRestartTest.acknowledgesNoEarlierSequenceOnceSaramaHasReusedOne`, and an expected failure beside it.

With Sarama 1.45.2 and the default `ClientID`, one of six runs of `sarama-moves.py` lost 1 of 38,478 acknowledged records. It probably reused a sequence above 0 before
the guard was active. Two traced runs with 991,375 records did not repeat it, and no test shows it. [The report](../findings/retries.md) has the evidence.
