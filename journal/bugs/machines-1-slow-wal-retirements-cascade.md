# Retirements of slow WALs cascade in a fleet near its links' limits

**State:** open.

**Found by** [30 brokers on separate machines](../runs/separate-machines-0.4.0.md). Nothing was lost. Stock clients paused for up to 5.5 s.

**Cause.** A WAL whose link or broker machine is saturated has the symptom `SLOW_VOLUME`. Its retirement moves the broker's whole load to the others, whose links are
nearly as full. `DegradationManager` tells saturation from a fault only within 20 s of its own increase of a weight.

**Proposed change, not tried.** Give a WAL that is slow but not stalled a successor on another service, as `WalReplacer` does for a lost replica, so
that its load stays on its broker. Lower the weight only if the successor is slow too, and blame a service only for two slow WALs. The cost is the time
for a new volume, up to 5.5 s without a spare, for which a faulty volume would keep its partitions. Also limit the weight that the whole fleet may shed for latency, so that
the healthy brokers gain at most about a fifth. Zones alone did not help.
