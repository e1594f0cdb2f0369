# Check of the fixes for producers, former owners and groups (commit 1f8a8c45)

Scripts are in `owners/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with the Python of `.tools/python` in `$PYTHON`,
and the launcher of `8f42828f` in `$OLD_LAUNCHER`. The suggested fixes are untested.

## owners-1: an isolated broker makes kafka-python take the cluster for Kafka 0.9, permanently

- **Kind:** hang. A regression of the fix for record-3 (2168fde4). **Promise:** W10.
- **Trigger:** default settings. A broker is cut off from the controllers and its volume, but not from clients. A kafka-python 2.3
  producer starts during the cut, with that broker as its only bootstrap address.
- **Expected:** the constructor raises, or the producer works after the cut. **Got:** the constructor succeeds with `api_version=(0, 9)`.
  Once the cluster is healthy again, `send()` still fails with "Failed to update metadata".
- **Repeats:** 6 of 6 producers in each of 2 runs. **Controls:** none fails without the cut, or with the cut at `8f42828f`. With three
  bootstrap addresses, of which two were healthy, none of 18 failed.
- **Cause:** `StaleViewGuard` closes the connection for ApiVersions, but `VIEW_APIS` lacks the requests with which kafka-python then
  probes for old brokers: ListGroups 0, FindCoordinator 0, OffsetFetch 0 and Metadata 0. Any response to ListGroups means 0.9.
- **Suggested fix:** also close the connection for ListGroups and OffsetFetch, or for every request of a connection without a completed handshake.
- **Script:** `isolated-broker-downgrades-client`

## owners-2: an unfinished classic join expires the offsets of a KIP-848 group that has just become empty

- **Kind:** lost position, with a narrow trigger. A gap in the fix for coordinators-9. **Promises:** G3, B4.
- **Trigger:** a KIP-848 group's commit for a quiet partition is older than the retention (`offsets.retention.minutes=1` shortens it), and its
  last member leaves. A classic client, as after a rollback of the application, gets `MEMBER_ID_REQUIRED` for its first JoinGroup and ends.
  The script sends that request itself.
- **Expected:** the offset stays for 60 s. **Got:** it was gone after 15 s.
- **Repeats:** 2 of 2. **Control** (no JoinGroup): the offset stays.
- **Cause, by reading:** `GroupMetadataManager.classicGroupJoinToClassicGroup` replaces the group by an empty classic one without a protocol type.
  Kafka expires its offsets by their commit time, and `RetainingOffsetManager.cleanupExpiredOffsets` checks no empty time for classic groups.
- **Suggested fix:** for an empty classic group that has a stored record, also require that its `currentStateTimestamp` is older than the retention.
- **Script:** `abandoned-join-expires-offsets.py`

## owners-3: during an upgrade, an identical retry is taken for a restart of the sequences

- **Kind:** wrong answer, rare. A regression of the fix for clients-1. **Promises:** P1, C15.
- **Trigger:** a producer with the software name `kgo` writes to an upgraded broker. The partition moves to a broker of `8f42828f`, where the
  producer starts its next epoch. The partition moves back, and the producer repeats that epoch's first batch. The balancer was off.
- **Expected:** success with the original offset. **Got:** `OUT_OF_ORDER_SEQUENCE_NUMBER`. franz-go should then store the batch again in a
  new epoch, but the script sends single requests and franz-go did not run. Also, DescribeProducers on the older broker reports the checksum as
  the producer's coordinator epoch, such as -1974326905.
- **Repeats:** 2 of 2. **Control** (both brokers upgraded): success, and a coordinator epoch of -1.
- **Cause:** the older `ProducerTable.updateEntry` keeps `COORDINATOR_EPOCH` in a new epoch, so `compareFirstChecksum` compares with the former epoch's checksum.
- **Suggested fix:** store some bits of the producer epoch in that field, and treat a mismatch as an unknown checksum.
- **Script:** `previous-release-keeps-checksum`

## Changed tests

| Test | As strict? | Reason |
|---|---|---|
| `former-owner-refuses-fetch` | Yes | The same fault, waits and expected records. It also accepts exit code 1 without a record from the former owner alone, which cannot know the new owner, and adds a read with two addresses. It exits with 1 at `8f42828f` and with 0 now. It imports `sandbox` by an absolute path, which must become relative |
| `ProduceProtocolTest` | Yes | The same assertions, and the retry now has the same bytes. A retry of sequence 0 with other bytes gets a sequence error by design, which `SequenceRestartTest` asserts |
| `StoredClusterTest` | Almost | It still compares bytes, but permits one command after the snapshot, whose effect is not compared. That also applies to the fixture of 0.1.0, which had to match after its last command. Require 0 later commands for it |
| `ClientConnections` | Yes | Java keeps its former answers. Both simulated libraries bypass `SequenceRestartDetector`, so they do not test it |
| `SimulatedListener` | Yes | It only passes the real `FenceCheck` and clock |

## What held

- `mixed-release-run --profile aged`, in which each restart changes a node's release: 19 faults and a move every 0.5 s, without a violation.
  Once, a broker failed `/health` for 82 s after the faults had ended, which is within W10 and was not traced.
- `sequence_model.py`: retries and restarts of 96 producers, with both timestamp types and six compression settings, through a takeover and two moves.
- `former-coordinator-keeps-members`: classic and KIP-848 members left an isolated coordinator while the cut lasted.
- `reads-in-outages`: new consumers read throughout 45 s without controllers, also after a producer had offered 90 MB to a WAL of 64 MiB, and with a paused volume service.
  With the only volume service **killed**, they read nothing, here and at `8f42828f`, so the script exits with 1 for `kill-volumes`. That is no regression,
  but the new sentence in docs/internals/architecture.md, "An outage of only the controllers or only the volume stops no read", is too strong.

## Untried leads

- The fixes of storage-2, storage-6, trace-1, trace-2, J14, J31, core-1, recovery-2, recovery-3, guards-0 and coordinators-4, -5, -8, -10, -11 and -16
  were read, but had no run of their own. `ReloadFuzz` and `ModelLoad` did not run.
- `RetainingOffsetManager.onTopicsDeleted` also keeps an offset without a topic id, as `8f42828f` stored with a retention time, if its key has a
  pending transaction. A re-created topic would inherit it.
- An idle librdkafka consumer that got leader epoch 0 from `8f42828f` should still meet core-1 at the upgrade's first move.
- `broker.suspicion.timeout.ms` far below its default makes a takeover faster than the fixed 0.5 s of `FenceCheck`.
- A deposed controller leader that is cut off together with a former owner.
- The larger `HandoffBatches` beside a nearly full state ring.
