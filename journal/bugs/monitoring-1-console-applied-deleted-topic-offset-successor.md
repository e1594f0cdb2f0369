# monitoring-1: the console applied a deleted topic's offset to its successor

**Found by** the independent test of the console's fixes. A topic was re-created while a transaction had a pending offset in it. The console and
`/metrics/lag` showed a lag of 0 with 100 unread records.

**Cause.** Such a key gets no tombstone. OffsetFetch hides its offset by the topic id, which `BrokerInspection` ignored.

**Fix.** It compares the id. It also differed from the coordinator in throwing at a record type that Kafka does not define, such as that of `LoadedTimers`,
which failed the broker's whole answer. It now skips those.

**Tests.** `BrokerInspectionTest` and `findings/monitoring/recreated_topic_offsets.py`.
That script also passes with `PREVIOUS_LAUNCHER`, where the offsets have no topic id.
