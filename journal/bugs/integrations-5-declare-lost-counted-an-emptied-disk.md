# integrations-5: `declare-lost` counted replicas on an emptied disk

**State:** fixed.
**Test:** `WalRedundancyTest.countsNoReplicaOnAnEmptiedDiskForADeclaration`

**Found by** a tester. With all brokers down and service 2 restarted on an empty disk, the intact service 0 could be declared lost without `--force`. All partitions then stayed offline until it started.

**Cause.** The leader's check counted every volume that was not declared lost, and discarded the listing that it had just made.

**Fix.** A volume that an answering service does not list no longer counts. The report without `--confirm` makes no listing, and says that the leader checks this.
