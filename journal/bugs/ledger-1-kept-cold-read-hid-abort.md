# ledger-1: a kept cold read hid an abort

**Found by** the independent test of the core. A `read_uncommitted` Fetch started a cold read of an open transaction. After the abort, a
`read_committed` Fetch on the same connection got that result, with no aborted transaction.

**Cause.** The kept read was compared with the current last stable offset, but its list of aborts dates from its start.

**Fix.** A read records whether it ended at or below the last stable offset when it began. A `read_committed` Fetch discards any other.

**Test.** `ColdReadIsolationTest.listsATransactionThatAbortedAfterAnEarlierRequestHasReadIt`, which fails without the fix.
