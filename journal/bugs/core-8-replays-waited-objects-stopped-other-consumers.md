# core-8: replays that waited for objects stopped other consumers

**Found by** the independent tests of the core, of the history (as history-14) and of the guards (as guards-13). In an object store outage,
a few waiting reads stopped a tail consumer after a move. Without an outage, one topic's large `max.message.bytes` made the broker run one cold read at a time.

**Cause.** Each read reserved its topic's `max.message.bytes`, in one budget for reads of objects and of WALs.

**Fix.** Reads of WALs have their own budget, on the broker and in each session. A read of objects starts with 64 KiB, or with an
estimate from its predecessor. Once the index gives the size of its result, it reserves that. If the budget is full, the read ends,
releases everything, and starts again when that size can be reserved. A result of a WAL that exceeds its reservation is treated likewise.

A review found three more sites. A throttled consumer started reads whose results it could not receive: it now starts none, and its
earlier results expire after 10 s. The other two went with [history-1](history-1-read-committed-consumer-compacted-topic-stopped.md) and [history-2](history-2-timestamp-lookups-stopped-until-restart.md).

No index bounds a batch in a WAL, so such a read still reserves `max.message.bytes`, up to the largest request. While a WAL's holder does
not answer, a few such reads can delay other reads of WALs until they fail or its takeover ends.

**Cost.** Both budgets can be full at once. That of WALs is heap and that of objects is direct memory, so neither maximum grows.

**Tests.** `ColdReadBudgetTest.readsASealedTailWhileOtherPartitionsWaitForObjects` and `startsNoReadForAThrottledConsumer` failed before the fix.
Each test of that class ends with no memory charged, and `ColdReadAccountTest` checks that after random failures and cancellations.
