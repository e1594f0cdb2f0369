# unlisted-12: a link's credentials are stored unencrypted

**State:** fixed.
**Test:** `SynchronizationTest.credentialsAreEncryptedFromLevel3AndFollowTheSecret`

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** Controllers' disks and mirror volumes had the password and the key.

**Cause.** Only backups were encrypted.

**Fix.** From feature level 3, the manager encrypts them under each of its two secrets, and again when those change. Only the source's clients decrypt them. Older entries of the controllers' log keep the plaintext until they are discarded.
