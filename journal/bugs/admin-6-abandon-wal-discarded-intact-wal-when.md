# admin-6: `abandon-wal` discarded an intact WAL when the volume services were reordered

## Finding

The independent test of administration swapped two entries of `volume.service.addresses`. `abandon-wal --confirm` discarded
1,000 records without `--force`.

## Cause

A volume id selects a service by its index, and that service's "not found" was taken for a loss. A wrong Ceph pool or AWS
region has the same effect.

## Fix

After "not found", `RemoteVolumeManager` lists all services. If another one has the volume, the call fails with an error that
names the setting. If one does not answer, the result stands only if the asked service has other volumes of that index. The
mirror and the restore use the same calls. For every back end, `abandon-wal` also requires that the storage lists another
volume of the cluster.

An index stored by the service was rejected: clients choose the index, so a service may already hold two, and one that has
lost its disk knows none.

## Cost

After the loss of every volume on a service, `abandon-wal` can need `--force`. A volume that is too new to be listed is not
protected from a wrong order.

## Test

`ServiceOrderTest`, and `AbandonWalTest.statesLostOffsetsAndReusesNoneOfThem` for a real loss.

The first version of `abandon-wal`'s check used only a listing, which may omit new volumes, so it refused once in a cluster that was 4 s old.
It now asks about the cluster's other volumes first (`AbandonWalTest.needsNoForceWhileTheListingOmitsNewVolumes`).
