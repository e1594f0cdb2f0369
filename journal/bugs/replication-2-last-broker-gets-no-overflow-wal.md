# replication-2: the last broker gets no overflow WAL if services outnumber replicas

**State:** fixed.
**Test:** `WalRedundancyTest.givesEachBrokerAnOverflowWalIfServicesOutnumberReplicas`

**Found by** the independent test of replication, at `d57fd0fe`.

**How it showed.** With three brokers and five services, the third broker to overflow stopped its producers, although three disks had room.

**Cause.** A later overflow WAL was sized by the fullest of all disks, and spares were spread by their number instead of their size.

**Fix.** A later one is sized by the disks that it would use. Spares go to the services with the fewest bytes, and last to one that lacks the space.

**Check.** The test fails without the fix. The report's script `replication/later-broker-gets-no-overflow.py` held in 3 of 3 runs: no broker stalled.
