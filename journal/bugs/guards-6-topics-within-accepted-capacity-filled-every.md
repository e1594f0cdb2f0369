# guards-6: Topics within the accepted capacity filled every broker's heap

Found by the independent test of the limits. With the smallest memory, 56,000 topics that each set `retention.ms` ended all
brokers with `OutOfMemoryError`, at every start.

Cause: Every broker kept a Kafka `LogConfig` of several KB for each topic that had a setting.

Fix: `BatchConfig` has only the seven values that Produce and Fetch read, so it is small even if all topics differ. The limit
of [guards-3](guards-3-accepted-topics-kept-every-broker-starting.md) bounds the configs in the view.

Tests: `BatchConfigTest`.
