# J6: a librdkafka 2.14 consumer never returned after a kill

**State:** open. See the proof below, for a cause that the long runs have not confirmed.
**Expected-to-fail test:** `LibrdkafkaCommitRetryTest`

**Found by** the [aged fault test](../runs/aged-fault-test.md), once and without a stack. Its last commit took effect, so the thread was probably in `rd_kafka_commit`.

**The cause of these runs is unconfirmed.** In 2.14.1, that call waits without a timeout for the library's main thread. A commit that waits for a coordinator expires after
`session.timeout.ms`, and its handler drops the reply only at the client's destruction. It does not use the coordinator cache of [J5](J5-librdkafka-hung-send-offsets-transaction-after.md).

**Not reproduced.** One run of `findings/limits/librdkafka_departures.py` took 20 consumers with synchronous commits through 13 kills, 6 freezes that ended in a kill,
and 6 scale-ins from five brokers to two. Each committed again within 2.2 s after the brokers had ended.

**Reproduced** afterwards in 1 of the [7 aged runs](J39-scan-compacted-topic-lacked-key.md), with seed 62 at `61bef2ec`. The stack confirms a synchronous `rd_kafka_commit`. The thread's last log entry,
8 minutes before the end, was a refused connection to its coordinator. The run noticed it only at the end, because the group's other member counts as progress.
Two runs with `debug=cgrp,broker` did not show it.

**A livelock with these symptoms,** from the source of 2.14.1 and a debug log:

1. An OffsetCommit fails with a transport error. `rd_kafka_handle_OffsetCommit` clears the coordinator, starts a lookup and schedules a retry in 100 to 200 ms.
2. If the lookup takes longer, the retry is in the output queue when the new address arrives.
3. `RD_KAFKA_OP_CONNECT` then fails the connection "due to nodename change", and with it the queued request. That is step 1 again.

An unsent request does not count as a retry, its timeout restarts, and the failure is logged only at debug level. With each response delayed by 300 ms,
8 of 8 commits had not returned after 15 s. With 10 ms, or once the delay ended, all returned.

**No response ends it:** the request never reaches a broker, and every address triggers step 3. Only a fast lookup does, and a broker
already ends a waiting Fetch for one. It delays a lookup only during a takeover or an isolation, which does not explain 8 minutes.

**Test,** expected to fail: `LibrdkafkaCommitRetryTest`.
