# adoption-2: lag counted the offsets of a lost range

**State:** fixed.
**Test:** `OffsetSamplerTest.countsNoLostOffsetAsLag`

After `abandon-wal`, `tidelog_consumer_lag` was 2^30 for each affected partition, although no record was unread.
Owners now report their lost ranges with their offsets, and the lag, the record count and the rate omit them.
Kafka's own tools subtract two offsets, and still count them.
