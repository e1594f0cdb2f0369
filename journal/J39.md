# J39: a scan of a compacted topic lacked a key

**Found by** the aged fault test, [once](open-findings.md). A likely cause was fixed by reading, and remains unconfirmed.

**Not reproduced** in 7 runs of `--profile aged` with librdkafka 2.14, which had 6,167 faults and no `WRONG_COMPACTION`.

| Commit | Seed | Faults | Result |
|---|---|---|---|
| `61bef2ec` | 41, 41, 52 | 1,000, 1,002, 1,002 | No violation |
| `61bef2ec` | 62 | 586 | [J5](J5.md), before its fix, and 16 `UNKNOWN_VALUE`, probably that producer's unreported sends |
| `61bef2ec` | 62 | 1,000 | [J6](J6.md) |
| `ea44fca2` | 62 | 574 | [J4](J4.md) |
| `ea44fca2` | 52 | 1,003 | No violation |
