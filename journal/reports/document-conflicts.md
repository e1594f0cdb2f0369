# Documents that contradicted each other

**Found by** the review of the documents at `8f42828f`.

| Subject | What the system does | Change | Test |
|---|---|---|---|
| `max.message.bytes` | Accepts any value, and refuses only a batch that the WAL cannot store. That is the stronger statement, of compatibility.md | formats.md and the description of `wal.capacity.bytes` were outdated | `BatchSizeLimitTest` |
| Volume operations per commit | Writes the frame, writes the marker, and reads the fence block | ceph.md counted one write | None: a count |
| The order of an upgrade | Also rolls with the brokers first, as the Helm chart does it | operations.md allows any order, and kubernetes.md names `finish-upgrade` | `UpgradeTest.upgradesTheBrokersBeforeTheControllersUnderLoad`, from `8f42828f` |
| `object.endpoints` | Hashes a key to an index of the list, and verifies the store by its marker. URLs may differ, as ceph.md advises | The setting's description, object-service.md and controllers.md demanded equal text | `WrongBucketTest` |
| A full controller disk | The process halted, against "resumes without help" | [The system is fixed](../bugs/full-controller-disk.md) | `FullControllerDiskTest` |
| The reserve of a full WAL | Commits and joins continue in the reserve. They get `NOT_COORDINATOR` only once they have filled it | Each page described one phase, and both now name both | `FullWalTest`, `CoordinatorBackpressureTest` |
| Offset -1 "as in Kafka" | librdkafka infers it on any server. Tidelog also causes it, where Kafka returns an error | guarantees.md separates the two | `DuplicateEvidenceTest` |
| "Clocks may be wrong" | Only expiry depends on clocks, and it tolerates one wrong one | guarantees.md says so | `ClockAgreementTest` |

## Why the last three stronger statements cannot hold

**Commits cannot continue without limit in a full WAL.** An acknowledged commit must be durable, and a broker has no store but the WAL while
the object store is down. Commits of new groups and partitions, and transaction markers, cannot replace one another. Any finite reserve therefore
fills in a long enough outage. The remaining answers are an acknowledgement that may be lost, which breaks promise 4, and a retriable error.

**The answer to an old retry cannot be Kafka's.** Kafka sends `OUT_OF_ORDER_SEQUENCE_NUMBER`. A client then either fails a send that was stored, or starts
a new epoch and stores it twice. Promise 2 forbids both. The true offset would be better than -1, but a Produce request does not say which
responses its client has read, so the partition would need the offset of every batch. That part stays open as [J31](../bugs/J31-send-succeeds-offset-1.md).

**Expiry cannot tolerate any set of wrong clocks.** A step of all clocks by 8 days reads the same as the correction of clocks that were 8 days behind,
and the first run must keep records that the second must delete ([J40](../bugs/J40-lasting-forward-step-most-clocks-slow.md)). A host that runs alone reads the same whether its clock is right
or slow ([coordinators-3](../bugs/coordinators-3-one-clock-behind-expired-new-data.md)). One machine whose clock is counted twice is not covered by this proof, and stays open as [control-1](../bugs/control-1-one-machine-fast-clock-two-votes.md).
