# unlisted-18: overflow WALs could fill a Ceph pool

**State:** fixed.
**Test:** `PoolUsageTest`

**Found by** reading. In an outage of the object store, each broker asked for a thin image of 64 times its WAL. A full pool stops all writes, also those of the controllers' mirror and of other users.

**Cause.** Only volume services reported their free space to the sizing of overflow WALs.

**Fix.** With each listing, `RbdManager` reads `ceph df detail`, which `profile rbd` allows, and reports the pool as one disk of sparse volumes. The brokers then share half of its free space.
The listing does not wait for that answer. `rados_cluster_stat` was rejected, because it knows neither the pool's replicas, nor the fullest OSD, nor a quota.

**Checked** on Ceph 16.2.15 with a manager: `max_avail` ignored a quota of 1 GB, so the quota is applied separately. Without a manager, as in the tests' cluster, the output lists no pool, and the size stays unlimited.
An outage that fills the smaller WALs has not been run on Ceph.

**Cost.** A small pool bridges a shorter outage.
