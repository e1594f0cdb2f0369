# drivers-4: a librdkafka 2.1 consumer stops reading after a kill or quick moves

**Found by** the independent test of client releases. After a kill, or 20 moves at intervals of 0.1 s, up to 24 of 24 partitions delivered nothing
and reported no error, while the consumer sent hundreds of OffsetForLeaderEpoch requests a second.

**Cause.** While 2.1 and 2.2 validate a position, `rd_kafka_toppar_leader_update` adopts a new leader without its epoch. Each further validation
got `FENCED_LEADER_EPOCH`, so the validation never ended. librdkafka fixes that in 2.3 (#4433).

**Fix.** `OffsetForLeaderEpochHandler` accepts an older current epoch if ApiVersions named one of those releases. The answer does not depend on that field,
and still needs a proof of ownership, so lost ranges and re-created topics get the same answers as with the current epoch.
Fetch remains fenced. Its error causes a refresh outside a validation, in which the client adopts the epoch and validates again.

**Cost.** One more validation for these clients. A wrapper that does not report the library's version is not recognized. 2.2 was only read, not run.

**Tests.** `FetchProtocolTest.validatesWithAnOlderEpochOnlyForClientsThatCannotUpdateIt`, and `findings/drivers/quick-moves-stop-consumer.py`,
also with `MATRIX_STEPS=kill:1`. The script needs a 2.1 release.
