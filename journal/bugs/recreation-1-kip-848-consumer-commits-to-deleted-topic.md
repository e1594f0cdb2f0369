# recreation-1: a Java KIP-848 consumer stalls if its topic is re-created twice between two polls

**State:** client defect.

**Found by** the final check. A Java 4.4 consumer with `group.protocol=consumer` and automatic commits does not poll while its topic is
deleted and created, and 7 s later deleted and created again. It then receives nothing, for as long as it was observed (over a minute).

**Cause.** Before it revokes its partitions, it commits their offsets with a deleted topic's id, and repeats that commit after each `UNKNOWN_TOPIC_ID`.

| Broker | One re-creation | Two re-creations |
|---|---|---|
| Tidelog | No record is missing | The KIP-848 consumer stalls. A classic member and a consumer that assigns its partitions miss no record |
| Apache Kafka 4.4, one broker | All three consumers skip 6 of 12 records | The KIP-848 consumer stalls with the same error. The other two skip 36 of 48 records |

```sh
.tools/python/bin/python system-tests/scripts/scenarios/recreation.py ./tidelog 14000 /tmp/recreation "none paused-recreate none paused-twice-recreate"
```

No other response was tried. Restart the consumer.
