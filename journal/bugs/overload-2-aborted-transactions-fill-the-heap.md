# overload-2: aborted transactions filled the heap, and every restart failed

**State:** fixed.
**Test:** `ProducerBudgetTest.limitsTransactionsByTheHeapExceptInPartitionsThatHaveFew`, `AbortedTransactionsTest`

**Found by** the independent test of overload. Two brokers had heaps of 512 MiB. During an object store outage, 16 producers aborted 4,400 transactions of 1,000 partitions each, and one broker was killed.
The survivor ran out of heap, and so did each restarted broker after the outage had ended.

**Cause.** A partition keeps its aborted transactions until their markers are uploaded, and each took about 85 bytes in a skip list. Their only limit was the producer budget, 4.2 million with the default WAL,
whatever the heap. A recoverer holds them twice, for the old tail and for the new one.

**Fix.**

- They are packed in one array for each partition, at 24 to 30 bytes while it grows. Existing WALs therefore need about a third of the heap, by arithmetic. The stored form is unchanged.
- A WAL's open and aborted transactions are limited to one for each KiB of heap. Above that, a partition with 64 or more refuses new transactions with a retriable error, until the upload.

| Option | Result |
|---|---|
| Only pack them | Two copies of one full WAL beside a full WAL of its own would still take 300 MiB or more |
| Lower the whole producer budget with the heap | Producers are off the heap, and would be evicted for nothing |
| Refuse in every partition | A partition keeps up to 32 uploaded ones for its hot cache. With enough partitions, these alone would block all transactions, with no upload to end that |

**Cost.** In an outage, a broker stops transactions after about 500,000 aborted entries with a heap of 512 MiB, and 2 million with 2 GiB. Committed transactions count only while they are open.

**Script.** In one run on 3 cores, the load stopped at 1,063 transactions without an error, no broker halted, and `status --check` passed after the kill and the outage.
