# rebalancing-3: after a promotion, the source drops writes with `acks=0` without an alert

**State:** fixed, by undoing its cause.
**Test:** `MigrationTest`, whose late write to Apache Kafka has 100 bytes

**Found by** [the independent test of the speed changes](../reports/rebalancing-after-the-speed-changes.md), in 3 of 3 runs, before any release.

**How it showed.** After `link promote`, librdkafka with `acks=0` wrote a record of 100 bytes to Apache Kafka, and reported its delivery.
Kafka stored nothing, and `strandedRecords` stayed 0. With release 0.4.0, Kafka kept the record and `strandedRecords` was 1.

**Cause.** The fix of [unlisted-2](unlisted-2-promotion-misses-silent-producer.md) sets `max.message.bytes=78` on the source. Such a producer gets no
response, and the link's alert counts only the offsets that the source has stored.

| Option | Verdict |
|---|---|
| Count the refused writes | Kafka's protocol has no request for them. Only its JMX metrics do |
| Fence with `min.insync.replicas`, which spares `acks=0` and `acks=1` | Kafka 4.4 caps it at the replica count (`Partition.effectiveMinIsr`), so it refuses nothing |
| **Remove the fence** | Chosen |

**Which bug is worse.** Without the fence, a forgotten producer's records exist, an alert names their topic, and `promotionOffsets` locates them. With it, those of `acks=0`, and of any application
that ignores its send results, exist nowhere, and nothing says so. The fence also changed a cluster that Tidelog does not own, made a rehearsal an outage of the source,
had to be lifted by hand before a return to it, and caused [rebalancing-2](rebalancing-2-second-link-copied-the-fence.md).

**Rerun.** librdkafka with `acks=0` wrote 100 bytes to Kafka 4.4 after the promotion. Kafka kept them, `strandedRecords` was 1, and `status` had the alert.
