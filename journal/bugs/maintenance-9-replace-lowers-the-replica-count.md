# maintenance-9: `volumes replace` lowered the replica count

**State:** fixed.

**Test:** `VolumeServiceMembershipTest.keepsThreeReplicasWhileADrainingServiceIsInAThirdZone`.

**Found by** the tester of the operator's tools.

**Cause.** With zones `a,a,b`, a replacement of the third in zone `c` made three zones during the drain. Zones became the domains, although only two could take replicas.

**Fix.** Only active services decide whether zones are the domains. A drain that would take a cluster from three zones to two is still refused.

**Script.** `maintenance/replace-lowers-replica-count.py` held in 1 of 1 runs.
