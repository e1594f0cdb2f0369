# unlisted-6: a forced promotion can leave a committed transaction in only some partitions

**State:** open, after a failed attempt. No fix can also keep the copied records.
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

**The failed attempt.** A prototype appended a commit marker only once every other partition had *read*, not appended, the source up to an end from after that marker's arrival, which avoids the deadlock.
It ran in the simulation, with one frontier that all brokers shared without delay. One producer committed 50 transactions a second, and the source then stopped.

| Source | Design | Runs with a split transaction | Committed transactions that the copy lacks |
|---|---|---|---|
| Healthy; each transaction writes two partitions | Today's | 7 of 30 | 16 of 7,644 |
| | Prototype | 30 of 30 | 6,174 of 7,644 |
| An unrelated partition has no leader for 30 s | Today's | - | 3 of 4,500 |
| | Prototype | - | 4,500 of 4,500 |

The second row's loss is largely the prototype's, which restarted a waiting partition's copy once a second. The splits are not: each owner appends its marker by itself, so the source can fail between two of them.
Closing that needs one cut for all partitions. The last row is the design's.

**Proof, for any format.** Let partition A have a transaction and its commit marker, while B's leader has not answered since before it began. Either the transaction also wrote B, or it did not,
and the link has received the same bytes for A and B in both cases. To be atomic in the first, a forced promotion must drop the transaction, so it drops it in the second too, with every later one of A.
One silent partition would thus cost all transactions of the link since its silence, although `--force` promises to keep the copied records. Only the coordinator's log tells the cases apart,
and its leader can be the silent one. Even then the first case must drop records that the copy has.
