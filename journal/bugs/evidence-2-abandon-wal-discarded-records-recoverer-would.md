# evidence-2: `abandon-wal` discarded records that a recoverer would upload

**Found by** the independent check of the fix of [tools-5](tools-5-abandon-wal-discarded-records-live-broker.md). The volume was lost after a takeover in an object store outage, and the command lost 1,000 records.

**Cause.** It asked for `--force` only if the WAL's writer still ran.

**Fix.** It also does so if the WAL has a holder and a recovered end.

**Test.** `AbandonWalTest.refusesAWalThatARunningBrokerHasRecovered`.
