# integrations-3: one controller with a short `volume.service.addresses` made every WAL unreplicated

**State:** fixed.
**Test:** `WalRedundancyTest.keepsTheReplicasByDefaultIfALeaderKnowsOnlyTwoServices`

**Found by** a tester. A replaced controller listed two of three services. Once it led, it replaced each WAL by one of one replica, and `status --check` passed. The loss of one machine then lost 200 of 600 acknowledged records.

**Cause.** The default of `wal.replicas` followed the number of services in the leader's own settings.

**Fix.** While the cluster has a replicated WAL, the default stays 3. Such a leader keeps the existing WALs, creates new ones on the two services that it knows, and `status` then reports the missing replicas. Only an explicit `wal.replicas=1` removes them.
Refusing to serve was rejected: Raft would keep that leader, and one wrong file would stop all takeovers.

**Limit.** A leader that starts while the cluster has no WAL at all still follows its settings.

In one run of the tester's script, the WALs kept three replicas, and all 600 records survived.
