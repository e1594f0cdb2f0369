# atomicity-2: a transaction commits after a loss under a controller of the previous release

It stays open until the controllers are upgraded.

**Found by** the independent check of the transaction fixes, which repeated [witness-1](witness-1.md) with upgraded brokers and a controller of `8f42828f`.

**Cause.** That controller sends a partition's lost ranges only to the brokers with a role in it, so the coordinator may not learn of them.

**Why there is no fix.** The released controller cannot change. For a lost sealed tail, it sends the other brokers no update of the partition at all.

**Test.** `findings/atomicity/commit_after_loss.py`, with `OLD_LAUNCHER`. It is not in CI.
