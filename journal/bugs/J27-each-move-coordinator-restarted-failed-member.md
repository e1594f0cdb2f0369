# J27: each move of a coordinator restarted a failed member's session timeout

**Found by** the independent check under faults: two groups read nothing for 60 s after a restart of all nodes.

**Cause.** Kafka's coordinator gives every loaded member a full session timeout, and a new member gets no partitions of a failed one until that ends.

**Fix.** A shard counts how long each loaded timer runs without a request of its member, and stores that once a second in one record (`LoadedTimers`). The next load continues from it.
The first load still grants a full timeout, because a live member may have been unable to reach the former coordinator.

**The stall after a full restart.** Twelve librdkafka groups of both protocols lost their members. All nodes were killed and started, and again 30 s later. New members then joined.
The table has one run each, with the time from the second start until a group had all its partitions. No group waited for longer than its timeouts explain.

| Code | Groups | Time |
|---|---|---|
| `8f42828f` | 3 | 45 to 46 s, one session timeout |
| `8f42828f` | 7 | 58 to 61 s. A move by the balancer after 13 s would explain it; that run did not record moves |
| `8f42828f` | 2 whose coordinator was moved after 25 s | 70 to 71 s |
| Fixed | All 12, and none moved | 16 to 20 s, the rest of the timeout |

**Cost.** A new record type in `__consumer_offsets`, which needs feature level 1 ([lifecycle-3.md](lifecycle-3-after-rollback-consumer-lag-disappeared.md)). After a load, a partition with members writes it once a second until each has sent a
request or expired. It holds 4,096 timers, and further ones restart as before. If a broker fails within about 50 ms after a member's first request, that member keeps its shorter timeout.

**Test.** `GroupCoordinatorTest.expiresOnlyASilentMemberWhileItsCoordinatorKeepsMoving`.
