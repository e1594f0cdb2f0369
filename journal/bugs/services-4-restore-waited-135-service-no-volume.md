# services-4: a restore waited 135 s for a service that had no volume of the mirror

- **Found by** the independent check of the volume fixes (`findings/services/restore_without_a_service.py`).
- **Symptom:** with one of two services down, `quorum restore` took 151 s instead of 12 s.
- **Cause:** the volume manager learns of an unavailable service from a listing, and the restore's process had made none.
- **Fix:** `MirrorRestore` lists the volumes before it creates the new generation's pair. `open-gate` already follows a listing.
- **Cost:** one listing, which takes 8 s if a service is frozen.
- **Test:** `VolumeProvisioningTest.restoresWithoutAServiceThatTheMirrorHasLeft`.
