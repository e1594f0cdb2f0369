# followup-4: a group's conversion failed a classic member's SyncGroup

**Found by** the independent check of the fix of [positions-1](positions-1-kip-848-consumer-failed-permanently-if.md), and as invariants-8 by an independent test of the core. Kafka 4.4 does the same.

**Cause.** A second rebalance clears the pending SyncGroups, so a KIP-848 consumer could convert the group before one arrived. Kafka then expects the member's first protocol.

**Fix.** A SyncGroup that names the protocol from before a conversion, in either direction, gets `REBALANCE_IN_PROGRESS` (`ClassicProtocols.hasOutdatedProtocol`).
The suggested longer deferral of the conversion would have missed static members and the conversion back.

**Tests.** `ClassicProtocolsTest` and `findings/followup/sync_after_conversion.py`.
