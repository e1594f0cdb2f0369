# operator-12: failed backups missed the erase deadline silently

**Found by** the independent test of the operator's tools. The controller had an outdated key for the bucket. A deleted topic's
record was still stored after three deadlines, and every `status --check` passed.

**Cause.** Deletions wait for a backup, and a failed backup was only logged.

**Fix.** From the second consecutive failure, which is 10 s after the first if the store refuses at once, the leader lists a problem with
the store's message. `status --check` and `history jobs` show it until a backup succeeds.

**Cost.** `status --check` also fails during a longer outage of the object store.

**Test.** `ErasureBackupTest.erasesNothingAndReportsItWhileBackupsFail` failed before the fix.
