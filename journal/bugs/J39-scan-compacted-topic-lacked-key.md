# J39: a scan of a compacted topic lacked a key

**State:** open. Not reproduced: see [J39](J39-scan-compacted-topic-lacked-key.md) and [J50](J50-librdkafka-sends-outstanding-40-after-run.md).
**Expected-to-fail test:** None: a speed figure, or not reproduced

**Found by** the aged fault test, [once](../runs/long-fault-test-and-simulation-runs.md). A likely cause was fixed by reading, and remains unconfirmed.

**Not reproduced** in 7 runs of `--profile aged` with librdkafka 2.14, which had 6,167 faults and no `WRONG_COMPACTION`.

| Commit | Seed | Faults | Result |
|---|---|---|---|
| `61bef2ec` | 41, 41, 52 | 1,000, 1,002, 1,002 | No violation |
| `61bef2ec` | 62 | 586 | [J5](J5-librdkafka-hung-send-offsets-transaction-after.md), before its fix, and 16 `UNKNOWN_VALUE`, probably that producer's unreported sends |
| `61bef2ec` | 62 | 1,000 | [J6](J6-librdkafka-2-14-consumer-never-returned.md) |
| `ea44fca2` | 62 | 574 | [J4](J4-java-admin-client-completed-no-call.md) |
| `ea44fca2` | 52 | 1,003 | No violation |
