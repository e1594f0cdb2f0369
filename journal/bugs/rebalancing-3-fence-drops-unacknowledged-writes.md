# rebalancing-3: after a promotion, the source drops writes with `acks=0` without an alert

**State:** open.
**Test:** None.

**Found by** [the independent test of the speed changes](../reports/rebalancing-after-the-speed-changes.md), in 3 of 3 runs, before any release.

**How it showed.** After `link promote`, librdkafka with `acks=0` wrote a record of 100 bytes to Apache Kafka, and reported its delivery.
Kafka stored nothing, and `strandedRecords` stayed 0. With release 0.4.0, Kafka kept the record and `strandedRecords` was 1.

**Cause.** The fix of [unlisted-2](unlisted-2-promotion-misses-silent-producer.md) sets `max.message.bytes=78` on the source. Such a producer gets no
response, and the link's alert counts only the offsets that the source has stored.

No fix has been tried. The record was never acknowledged, and the migration guide now names this cost.

**Script.** `linking/second-link-copies-fence.py` of that test prints the source's offsets and `strandedRecords`.
