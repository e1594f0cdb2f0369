# revocation-1: a waiting `abandon-wal` deleted a volume that had returned

**Found by** the independent check of the fix of [losses-1](losses-1-isolated-coordinator-committed-half-transaction-after.md), which made the wait long. The operator restored the volume meanwhile, and three acknowledged records were lost without `--force`.

**Cause.** The command verified the volume's absence once, and then retried for up to 600 s.

**Fix.** It verifies that before each retry (`CommandRetries`), and fails if the volume exists or the storage does not answer.

**Cost.** A retry follows after 500 ms instead of 50 ms.

**Tests.** `CommandRetriesTest` and `findings/revocation/waiting_command_deletes_existing_volume.py`. Only the script was run without the fix.
In the script, the command now fails while the volume service restarts.
