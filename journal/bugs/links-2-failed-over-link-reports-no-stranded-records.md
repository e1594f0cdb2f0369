# links-2: after a forced promotion, `link status` reports 0 stranded records without asking the source

**State:** fixed.
**Test:** `PromotionTest.afterAForcedPromotionTheStrandedRecordsAreUnknownUntilTheSourceReturns`

**Found by** [the independent test of links](../reports/links-readers-and-outages.md), at `dceff93d38`. It showed in all three runs, with Apache Kafka 4.4 and with Tidelog as the source.

1. Link a topic with 10 records, and run `link promote NAME --force`.
2. Write 100 records to the source.
3. Run `link status NAME --json`.

It has `strandedRecords` 0, `unknownPartitionCount` 0, an empty `sourceError` and no alert, and the table has `STRANDED 0`. `promotionOffsets` is right.
`docs/guides/migration.md` says that this command measures both clusters' ends, and that `strandedRecords` are the offsets that the source has assigned since the promotion.
An operator who trusts the 0 skips step 1 of the way back in `docs/guides/second-site.md`, and step 2 deletes the only copy of those records.

**Control.** Without `--force`, the same steps give 100 and an alert.

**Cause, by reading.** `OffsetMonitor` and `SourceConnections` skip a link in the phase `FAILED_OVER`, and the status shows the unmeasured count as 0 instead of as unknown.

**Fix.** From `c3c458abd0`, the link keeps reading the source's ends. The same steps against Kafka then gave 100 and an alert.
