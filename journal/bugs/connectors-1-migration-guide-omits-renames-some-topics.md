# connectors-1: the migration guide omits or renames some topics

**Found by** the second independent test of the connectors. `orders.replica` was not copied, and `vehicle-heartbeats` became `kafka.vehicle-heartbeats`.

**Cause.** MirrorMaker's default `topics.exclude` has `.*\.replica`. `IdentityReplicationPolicy` prefixes each name that ends with `heartbeats`.

**Fix.** The guide sets `topics.exclude`, and makes the prefix empty. Its `check-copy` fails for a topic or partition that Tidelog lacks.
The empty alias changes the keys of MirrorMaker's offsets, so a running migration that adopts it copies everything again.

**Test.** The tester's run with MirrorMaker 4.4.0 now copies both topics under their names. Like that of [clients-4](clients-4-migration-guide-drops-some-groups-positions.md), it is not part of CI.
