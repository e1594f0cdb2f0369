# atomicity-3: a librdkafka send after the transaction's timeout was fatal

**Found by** the independent check of the transaction fixes. The manual said that such a producer can abort.

**Cause.** The fix of [ledger-5](ledger-5-transaction-coordinator-power-loss-fatal-librdkafka.md) covered only the coordinator's own answers. After the abort marker, a partition asks the coordinator
about the next batch, and reported a timeout like a new instance, as `INVALID_PRODUCER_EPOCH`. `rd_kafka_handle_Produce_error` treats that as
fatal, and an error that it does not list as a reason to abort.

**Fix.** For a librdkafka connection, the verification has the flag `abortAfterTimeout`. The coordinator then answers `INVALID_PRODUCER_ID_MAPPING`
if only a timeout has advanced the epoch. The batch is still refused, the commit fails with an error that requires an abort, and the abort
obtains a new epoch. A replaced instance and all other clients get the same answer as before.

**Cost.** One appended component in `transaction.verifyPartitions.v1`. While the partition's or the coordinator's broker has the previous release, the
send is still fatal.

**Tests.** `LibrdkafkaTimeoutTest.abortsAndContinuesAfterTheTimeout` fails with `produce-again` without the fix, and so does
`findings/atomicity/send_after_timeout_is_fatal.py`. `fencesASendIfAnotherInstanceFollowedTheTimeout` covers a replaced instance.
