# trace-3: open transactions evicted idle transactional ids

**Found by** the independent test that traced earlier reports. With 14 transactions over 10,000 partitions each, an idle producer lost its id and a new one was refused.

**Cause.** One counter had both the ids and the partitions of their transactions, and was compared with the limit for ids.

**Fix.** `TransactionTable` counts them separately. Only a new id evicts, and only if the ids fill the limit. Transactions of up to 128 partitions have a reserve that
larger ones cannot use.

**Cost.** A partition's state can reach 3.25 times `transaction.state.max.bytes` instead of twice that.

**Test.** `TransactionShardTest.keepsIdsAndSmallTransactionsBesideALargeTransaction`.
