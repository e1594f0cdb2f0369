# J53: an empty group existed on only one server in the differential test

**Found by** `DifferentialTest`, once. It fitted neither cleanup timer, and did not recur with its seed. Its log was not kept.

**Cause, by inference.** Kafka's coordinator, which Tidelog embeds, creates a group in memory for a commit without a generation, even if it
then refuses every offset. The test generates such commits, with 5,000 bytes of metadata. No record is written, and reads use the snapshot
of the last record, so the group is `Dead` until any other group writes to its offsets partition. It is `Empty` from then on.

An earlier sequence's session timeout is such a write. It happens at another instant on each server, and the Kafka of that time also
had the groups of earlier runs. The names contain the time, so the same seed selects other partitions in each run.

**Fix.** In the test, since both servers behave alike and no offset is affected. After a commit that stored nothing, it writes to both groups' partitions.

**Test.** `DifferentialTest.verifyGroupOfARefusedCommit` shows both states on Kafka and on Tidelog.

**Runs.** Two runs without the fix, with seeds 1 to 200 and 33,561 requests, had no such difference. They had two others, beyond the 25 seeds of CI:

| Request | Tidelog | Kafka | Count |
|---|---|---|---|
| Produce, as with seed 34 | `NOT_ENOUGH_REPLICAS` | `OUT_OF_ORDER_SEQUENCE_NUMBER` | 6 |
| WriteTxnMarkers, as with seed 58 | `TRANSACTION_COORDINATOR_FENCED` | `NONE` | 2 |

The first matches the documented answer to a sequence gap. The second is `TransactionMarkerWriter.abortHangingTransaction`, which compares the
coordinator epoch with the producer's count of transactions. `KnownDifferences` lists neither in this form.
