# services-2: the failure of the mirror's only service stops all writes, although the other has returned

**State:** open. See the proof below.
**Expected-to-fail test:** `VolumeProvisioningTest.servesWithAReturnedServiceAfterTheOnlyServiceOfTheMirrorFails`

**Open.** With two volume services, it cannot be fixed together with [operator-9](operator-9-mirror-replacement-waited-volume-service-down.md), whose fix caused it.

- **Found by** the independent check of the volume fixes (`findings/services/mirror_on_one_service.py`).
- **Symptom:** service 0 is down for over 30 s. Service 1 fails before the mirror is back on both. No decision takes effect until service 1 returns,
  so no broker gets a new WAL. Nothing is lost if it returns with its volumes.
- **Cause:** during the first outage, both mirror volumes move to service 1.
- **Test:** `VolumeProvisioningTest.servesWithAReturnedServiceAfterTheOnlyServiceOfTheMirrorFails`, which is expected to fail.

## Why both cannot hold

After service 0 has been down for a while, the two bugs require:

- **A** (operator-9, services-3 and services-4): restarted or restored controllers serve with service 1 alone.
- **B** (services-2): the running leader confirms decisions with service 0 alone.

Assume both. Service 1 fails, service 0 returns, and by B the leader confirms a decision D. Then service 0 fails, service 1 returns, and the
controllers restart from disks that predate D. Those disks and service 1 have the same bytes as in a run in which service 0 never returned and D
was never made. By A the controllers serve in that run, so they serve in this one too, and lose D. If D granted a WAL, its acknowledged records are lost.
The quorums that write and read must intersect, and `{0}` and `{1}` do not.

Only a third store can distinguish the runs. The leader could start a new generation in the bucket, but it cannot fence the pair on service 1.
Every restart would then have to wait for the bucket, and every confirmation would have to read it, or hold a lease from it, to exclude a leader that still writes
to the old pair. The mirror exists so that decisions continue while the bucket is down.

## Why A is kept

Without A, one outage and a routine restart of a single controller stop the cluster, and `open-gate` and `restore` wait too. If the service never
returns, neither does the cluster. Without B, both services must fail in overlapping periods, or within seconds of each other, and the wait
ends with the second outage. C8 also promises the replacement after 30 s. With three services, the new pair is on two of them, and both hold.
`tidelog volumes add` adds the third without a restart.
