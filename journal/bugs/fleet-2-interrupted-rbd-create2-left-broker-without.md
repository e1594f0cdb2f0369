# fleet-2: an interrupted `rbd_create2` left a broker without a WAL

- **Found by** the independent test of the fleet (`findings/fleet/interrupted-rbd-create`).
- **Symptom:** after a kill of the controller leader during a creation, its successor failed to open the image every second, indefinitely.
- **Cause:** librbd creates an image in several steps. An incomplete one can be neither created nor opened, and the leader retried its token forever.
- **Fix:** a creation that has failed and is older than `volume.attach.timeout.ms` races a second volume, which is replaced if it fails too.
  A creation that is only slow, or that a limit rejects, starts no race. A released volume whose creation fails is removed from the state, and
  the audit deletes its image, since the RBD listing now includes incomplete ones. The mirror races its volumes too ([operator-9](operator-9-mirror-replacement-waited-volume-service-down.md)).
- **Rejected:** removing the incomplete image and creating it again. Calls of former leaders overlap, so a delayed removal could delete a live WAL.
- **Cost:** that broker waits 8 s longer for its WAL.
- **Tests:** `VolumeProvisioningTest.racesAWalVolumeWhoseCreationKeepsFailing`, and `listsAndDeletesAnIncompleteImage` in `CephContractTest`.
