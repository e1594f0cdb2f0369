# J51: full budgets block clients

**State:** open. See the proof below.
**Expected-to-fail test:** `ProducerBudgetTest.admitsAnyNumberOfRecentProducers`

**Found by** the project's own tests of limits. An object store outage fills the default WAL in about 90 s at 25 MB/s. New producers are refused from about 250,000 per partition, and new
transactional ids from about 343,000, until some have been idle for 15 minutes. It stays open, because no broker can remove these limits and keep its promises.

**The WAL.** An acknowledged record must survive the loss of any broker, so it must be on a volume or in the object store. During an outage of the latter, every acknowledged byte therefore stays
on the volumes, and the failure model does not bound the outage. Volumes of any size fill, and the broker must then stop acknowledging or lose records. Further volumes during an outage only postpone
that until a host's attachment limit, and use up the attachments that takeovers need. One [overflow WAL](../decisions/overflow-wal.md) has since raised the default from 90 s to 95 minutes at 33 MB/s, given the disk space.

**Producers and transactional ids.** A producer may repeat its last batch within `producer.retry.window.ms`. To tell that from a new batch for each of N producers, a partition needs state for each of them.
N is unbounded, so it must eventually refuse a new producer or forget a recent one and store duplicates. Likewise, a coordinator that forgets a recent transactional id fails its producer's next transaction.

That proves a limit, not its value. Higher values were rejected by calculation, without a run. A partition's producers move in one piece, so more than 16 MiB would lengthen the delays of [J22](J22-other-delays-bystander.md).
An id takes an estimated 400 bytes of heap, so 343,000 are already a quarter of the smallest heap if one broker survives. The target load has at most 10,000 producers.

[trace-3](trace-3-open-transactions-evicted-idle-transactional-ids.md) removed the case in which ids were refused below their limit.

**Test**, expected to fail: `ProducerBudgetTest.admitsAnyNumberOfRecentProducers`.
`TransactionShardTest.refusesNewIdUntilTheOldestHasLeftTheRetryWindow` shows the refusal of ids.

An independent check confirmed the proof for the WAL. For producers, it shows only that state is needed: keeping that outside memory would be a new feature.
