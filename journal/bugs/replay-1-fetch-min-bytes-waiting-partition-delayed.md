# replay-1: with `fetch.min.bytes`, a waiting partition delayed a full one

**Found by** the independent check of the fix of [history-19](history-19-fetch-cold-records-returned-before-min.md), which caused it. In an object store outage, 8 MB of a sealed tail took 21 s instead of 0.2 s.

**Cause.** A Fetch waited while any read ran, even if another result had reached its partition's limit.

**Fix.** A full cold result ends the wait, as a full hot one does.

**Test.** `ColdReadBudgetTest.sendsAFullResultWhileAnotherPartitionWaitsForAnObject`.
