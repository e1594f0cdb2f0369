# specs-7: one unreadable state file stops a volume service

**State:** fixed.
**Test:** `FileVolumeStorageTest.quarantinesOnlyTheVolumeWhoseStateFileIsUnreadable`

**Found by** the review of `d57fd0fe` against outside specifications.

**How it showed.** With `EIO` on one state file, the service exited at each start, and its intact volumes stayed unavailable.

**Cause.** Only wrong bytes counted as damage.

**Fix.** A failed read counts as damage, and the volume is quarantined. A failed `open` still stops the service: a wrong owner would otherwise quarantine every volume.

**Check.** The report's script `specs/volume-state-read-error.py` held in 3 of 3 runs.
