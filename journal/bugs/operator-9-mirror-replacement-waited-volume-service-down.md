# operator-9: the mirror's replacement waited for the volume service that was down

- **Found by** the independent test of the operator's tools (`findings/operator/mirror_not_replaced.py`). The reviews of the causes found the
  endless attachment and the leaks.
- **Symptom:** with one of three services down, the mirror kept one copy, and a restarted controller could not serve.
- **Cause:** the new pair's tokens selected their nodes by number alone, and each creation and attachment was retried forever.
- **Fix:** tokens avoid unavailable nodes ([fleet-5](fleet-5-brokers-got-no-wal-while-one.md)). A pair that is on one service is replaced once a second one answers.
  `PairCreation` starts a further volume after 45 s, and at doubling intervals, and takes the first two. It abandons none, because a fixed
  pool may have no further device.
- **Leaks:** `MirrorAuditor` deletes a volume of the current generation that the state does not name, if its token is not above the current
  pair's. No later pair can use that token, so a replaced leader cannot delete a volume that its successor adopts. This covers lost races,
  duplicates, and deletions that wrongly answered `NOT_FOUND`. Unknown volumes of other generations are kept: after a lossy restore they may
  hold entries that the state lacks.
- **Cost:** one listing every 30 s. With one of two services down, both volumes share a service; the alternative was a single volume.
  If that service fails next, the return of the other does not help ([services-2](services-2-failure-mirror-only-service-stops-all.md)).
- **Tests:** `VolumeProvisioningTest.replacesTheMirrorWithoutAnUnavailableService`, `racesAMirrorVolumeWhoseCreationKeepsFailing` and
  `deletesOnlyMirrorVolumesThatNoLeaderCanAdopt`.
