# unlisted-6: a forced promotion can leave a committed transaction in only some partitions

**State:** open.
**Test:** `LinkFailureTest.aForcedPromotionKeepsATransactionWhole`, an expected failure

**Found by:** The review of the project's own files, which already admitted it.

**Why the promotion cannot fix it.** In the test, one partition has the records and the commit marker, and the other has nothing. The copy is the same as that of a
transaction that wrote one partition, because a marker does not list the others. Consumers may also have read the first half already.

| Option | Why not |
|---|---|
| Commit an open transaction whose marker another partition has | That partition may still lack some of its records |
| Withhold each commit marker until all partitions have reached the source's ends from after it | It would work. But one lagging partition would stop every `read_committed` consumer of the link, and the brokers would need a shared stable offset |
| Read the source's `__transaction_state` | It is an internal format, and is lost with the source |
| Stop each partition's copy before a commit marker until the others have reached later ends | It deadlocks, since those stop at their own markers |
| Withhold only the visibility, and cut at the promotion | The markers beyond the cut are stored, so the promotion would have to truncate acknowledged relayed writes behind them |

These were examined, and none was built. The report names each partition with an open transaction or missing offsets.
