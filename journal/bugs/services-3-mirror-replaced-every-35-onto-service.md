# services-3: the mirror was replaced every 35 s onto a service that failed its I/O

- **Found by** the independent check of the volume fixes (`findings/services/failing_service_answers_listings.py`).
- **Symptom:** one of two services failed every read but answered listings. Each new pair had a volume there, and a restarted controller could not serve.
- **Cause:** only a failed listing kept a mirror volume off a service, and `PairCreation` adopted a volume without any I/O.
- **Fix:** a replacement avoids the service of the volume that did not answer. It adopts a volume only after a read and a write of its heartbeat block,
  so the mirror returns to that service only once its I/O works.
- **Cost:** an open, a read and a write for each new volume. While one of two services has this fault, the attempt to return to it ends in a new pair
  on the other one every 135 s. A replacement that becomes due meanwhile waits for that attempt.
- **Not covered:** the first pair of a generation is not attached before its adoption, so it is not probed. `status --check` does not report a mirror with one copy.
- **Test:** `VolumeProvisioningTest.keepsTheMirrorOffAServiceThatAnswersListingsButFailsIo`.
