# losses-1: an isolated coordinator committed half a transaction after `abandon-wal`

**Found by** the independent check of the fix of [outages-2](outages-2-coordinator-cut-off-controllers-committed-after.md). A WAL was lost, and a partition cut the coordinator's broker off together with its volume service.

**Cause.** The command waited only for running brokers. This one's WAL was revoked, but the recoverer could not reach the volume to fence it.

**Fix.** The leader also refuses `AbandonWal` while another revoked WAL owns a partition of `__transaction_state` and has no committed end (`LossPropagation`).
The command prints the refusal, which names those WALs, and retries until its timeout. So that it still finishes after the loss of several volumes, the leader exempts:

- A WAL whose volume does not exist, which it asks the storage. Its writer cannot store a commit.
- A WAL for which it has received `AbandonWal` too, even if it refused that. This covers corrupt and permanently unreachable volumes, which need `--force`.
  The commands need not overlap. A new leader needs the requests again.

No stored command or message changed.

**Rejected:** a lease, without which a coordinator begins no commit. Every outage of the controllers would then stop all transactional producers, although brokers must keep serving without a leader.

**Cost.** The lost WAL's partitions stay offline until the other WAL is recovered or abandoned. With several deleted volumes, the first command takes one query of the storage longer.
With several corrupt or unreachable ones, it waits until a command for each of the others has started.

**Limits,** by reading. A leader of the previous release does not wait. While the command waits, the isolated coordinator can commit as it could before the command, which is the case of [J34](J34-lost-volume-loses-records-not-uploaded.md).
It also can if the operator passes `--force` for its WAL without stopping it, against docs/internals/failover.md.

**Tests.** In `TakeoverTest`, `refusesToAbandonAWalUntilTheWalOfAnIsolatedCoordinatorIsFenced`, `abandonsAWalOnceTheVolumeOfAnIsolatedCoordinatorIsMissingToo` and
`abandonsUnreachableWalsOfCoordinatorsOnceEachWasRequested` failed before the fix. `abandonsAWalWhileAnotherWithoutCoordinatorsIsNotFenced` limits the wait.

`findings/losses/commit_at_unfenced_coordinator.py` required the command to succeed during the cut. It now also accepts a refusal that names the isolated WAL, after which it ends the cut
and requires success. The commit still follows the successful command, and the check is the same. The changed script fails without the fix.
