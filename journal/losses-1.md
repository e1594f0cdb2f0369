# losses-1: an isolated coordinator commits half a transaction after `abandon-wal`

**Found by** the independent check of the fix of [outages-2](outages-2.md). A WAL was lost, and a partition cut the coordinator's broker off together with its volume service.

**Cause.** The command waits only for running brokers. This one's WAL was revoked, but the recoverer could not reach the volume to fence it.

**Not fixed,** and no change was tried. Waiting for the fence of every other revoked WAL would block the command after a loss of several volumes, since none of them can be fenced.
Exempting those that have a loss entry would need one concurrent command for each.

**Test.** `findings/losses/commit_at_unfenced_coordinator.py` is expected to fail.
