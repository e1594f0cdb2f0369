# revocation-2: an isolated coordinator commits half a transaction while `abandon-wal` waits

**State:** open. Only after the loss of a whole WAL, which is outside the failure model; see the proof below.
**Expected-to-fail test:** `system-tests/scripts/reproductions/commit_while_command_waits.py`

**Found by** the independent check of the fix of [losses-1](losses-1-isolated-coordinator-committed-half-transaction-after.md), which did not cause it.

**Cause.** The coordinator's broker and its volume are cut off from the cluster, but not from the producer. Another volume, with records of the transaction, is lost.

**No fix keeps the other promises.** Nothing reaches that broker or its volume, so it can neither learn of the loss nor be fenced. It sees exactly what it would see in an outage
of the controllers, in which it must keep serving. A commit just before the operator's command has the same effect with any design: that is [J34](J34-lost-volume-loses-records-not-uploaded.md).
The command cannot list such transactions either, because their records and markers were in the lost WAL.

**With three replicas,** the loss of one volume loses no record and needs no `abandon-wal` (`ReplicaRecoveryTest`), and an isolated broker with one replica
can confirm nothing. The trigger then takes two lost replicas of one WAL, and two isolated ones of another.

**Test.** `system-tests/scripts/reproductions/commit_while_command_waits.py` sets `wal.replicas=1`, and is expected to fail.

**Designs that would close it.** Each was rejected by reasoning, and none was built.

| Design | Problem |
|---|---|
| A coordinator needs a lease from the controllers | Transactions would stop in every outage of the controllers, and the guarantee would depend on a timeout |
| A commit first asks each partition's owner for its records | The owner can answer, and lose its WAL just afterwards. The commit is then as incomplete |
| A commit waits for the upload of its records | It would depend on the object store, and take seconds |

Only the last prevents a half transaction, because any commit whose records are in one WAL becomes half when that WAL is lost.
