# A takeover waited forever to attach the emptied one of two replicas

**State:** fixed.

**Test:** `ReplicaRecoveryTest.recoversAWalOfTwoReplicasOnAHostThatCannotAttachTheEmptiedOne`. It fails with `simulation/check-guards two-replica-standby`.

**Trigger.** A WAL has two replicas, because a service was down at its creation. One of the two returns empty, and no surviving broker still has
that volume attached. Nothing was lost, but the WAL's partitions stayed offline until `declare-lost`.

**Cause.** A recoverer had to attach a write quorum, which is both replicas, and a missing volume cannot be attached.

**Fix.** A revoked WAL needs a read quorum of attachments. That differs only for two replicas. The recovery's own rules are unchanged: it still needs
the other service's answer, and prefers a broker that has both.

**Independent check.** It found no defect.

- `wal.replicas` is at most 3. The read quorum equals the write quorum for one and three replicas, so only a WAL of two is affected.
- Attachments decide only who may try. Both replicas confirm each write, so the fence of one stops the writer, and one that has not restarted has every confirmed frame.
- An unattached volume fails with `NOT_ATTACHED`, which `ReplicaPoll` retries. Only `NOT_FOUND` and `UNREADABLE` count as a lost replica, so a missing attachment can neither decide an end nor excuse a copy.
- A recoverer that has only the emptied replica makes no progress, and is replaced.
- The recoverer of `model/replicated-wal.pml` may ignore any replica, which includes this case. With `REPLICA_COUNT=2` it passes by default and with each of `THREE_STEPS`, `BOTH_RINGS`, `POWER_LOSS` and
  `MAX_FAULTS=2`, and with the last two together, which `model/check` now includes. It fails with each of `WITHOUT_DISTRUST`, `WITHOUT_COPY` and `WITHOUT_WRITE_QUORUM`.
