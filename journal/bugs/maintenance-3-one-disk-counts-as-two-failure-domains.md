# maintenance-3, public-5: one volume service counted as two failure domains

**State:** fixed.

**Test:** `VolumeServiceMembershipTest.keepsOneReplicaOnADiskThatTwoIndexesName`, `ProductionNodeTest.countsAsOneFailureDomainUnderTwoAddresses`, `DiskIdentityTest`, `VolumeServiceReplacementTest`.

**Found by** the tester of the operator's tools, and the tester of public reports.

**Effect.** With `A,B,B` in the settings, or `volumes add` of two spellings of one address, one disk had a write quorum. `status --check` passed, and the disk's loss lost the WAL.

**Cause.** A service had no identity but its address string, and the settings could repeat even that.

**Fix.** Each data directory has a random id, which listings return. Equal ids or addresses are one domain. WALs and the mirror that have two replicas on one disk are replaced,
`status` names the duplicate, and `volumes add` refuses one. See [the decision](../decisions/disk-identity.md).

**Remainder.** A service of 0.4.0 reports no id, so only an equal address reveals it until its upgrade.

**Script.** `maintenance/duplicate-service-address.py` and `public/volume-service-added-twice` each held in 3 of 3 runs.
