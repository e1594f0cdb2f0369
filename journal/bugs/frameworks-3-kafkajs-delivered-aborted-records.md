# frameworks-3, ledger-4: KafkaJS delivered aborted records

**Found by** the independent tests of frameworks and of the core. Two transactions overlapped, and the later one aborted first. Kafka 4.4 gave the same result.

**Cause.** A response listed its aborted transactions by their markers. KafkaJS 2.2.4 looks only at the head of that list, and takes at most one entry for each record.

**Fix.** The list has the order of each transaction's first record or marker in the response, and those without one come last. Every entry is
then taken at or before its first record. Sorting by the first offset would fail for a Fetch that starts inside two transactions.
The protocol defines no order, so all clients get this one.

**Cost.** A partition's response with several aborted transactions takes one more pass over its batch headers.

**Tests.** `FetchProtocolTest.listsAbortedTransactionsInTheOrderOfTheirRecords`, which fails without the fix, and `AbortedTransactionSorterTest`.
