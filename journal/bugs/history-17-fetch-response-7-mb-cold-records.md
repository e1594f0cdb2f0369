# history-17: a Fetch response had 7 MB of cold records

**Found by** the independent test of the history, with `max.partition.fetch.bytes` of 16 MiB.

**Cause.** The limit of 2 MiB applied only from a response's second partition.

**Fix.** It also limits each read. A larger first batch is still sent whole.

**Cost.** Such a consumer needs more requests.

**Test.** `ColdReadBudgetTest.limitsTheColdRecordsOfOnePartition` asks for 3 MiB and expects 2 MiB. Before the fix it failed
through [history-19](history-19-fetch-cold-records-returned-before-min.md).
