# tools-5: `abandon-wal` discarded records that a live broker still served

**Found by** the second independent test of the operator's tools. A live broker lost its volume during an object store outage. `abandon-wal --confirm`
discarded 1,000 readable records, which the broker would have uploaded from its hot cache.

**Cause.** The command took a missing volume as proof that the records were gone.

**Fix.** A RETIRED WAL, whose writer is not fenced, needs `--force`. The listing of its offsets says why.

**Cost.** A live broker's WAL whose backlog has left the hot cache needs `--force` too.

**Test.** `AbandonWalTest.refusesAWalThatItsWriterCanStillUpload`.
