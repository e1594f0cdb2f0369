# Volume services, the mirror and takeover scheduling

A check of the fixes of operator-9, fleet-1, fleet-2, fleet-4, fleet-5, fleet-6 and fleet-11, at `acbe9b55`. No run lost or changed a record.

## services-1: after a graceful stop of the fleet, the first broker takes every partition

A regression from the fix of fleet-6.

- **Promise:** M11, at most twice a share after a restart of the fleet.
- **Trigger:** seven brokers get SIGTERM in turn, and are started together (`restart_after_graceful_stop.py`).
- **Effect:** one broker leads all 3,500 partitions for 10 s, until the balancer moves 3,000 of them again. All seven had registered before its WAL opened.
- **Cause:** the drains leave all partitions in the last broker's WAL. `RestartedWriters.countWithoutTarget` then counts at most one writer,
  so `TakeoverPlanner.computeStartupLimit` lifts the limit for the first target.
- **Runs:** 2 of 2. `8f42828f` passed its one run, with at most 1,000 partitions per broker. The control without a restart was not run.

## services-2: with the mirror on one service, that service's failure stops all writes although the other has returned

A regression from the fix of operator-9.

- **Promises:** M8 and C8, a failed WAL gets a new volume, and one unavailable mirror volume delays nothing.
- **Trigger:** of two services, 0 is down for 50 s. Then 1 fails, and 0 returns (`mirror_on_one_service.py`).
- **Effect:** the controller cannot serve, no broker gets a WAL on service 0, and writes wait until service 1 returns (106 s).
- **Cause:** `MirrorRotation.switchPair` replaces a pair on two services with one on a single service. That is still one copy, but it gives up the
  volume that would return. `needsSecondService` cannot repair it, since the switch must be written to the current pair.
  The documented cost omits this case. Keeping the old pair instead would prevent a restart of most controllers during the first outage.
- **Runs:** 2 of 2. The control, in which service 1 fails 20 s after the return, passes. `8f42828f` passes, with a slowest acknowledgement of 6.7 s.

## services-3: the mirror is replaced every 35 s onto a service that answers listings but fails its I/O

The symptom of operator-9 remains for this fault.

- **Promise:** C8, a pair with a volume that does not answer is replaced.
- **Trigger:** one of two services fails every read. The controller restarts 80 s later (`failing_service_answers_listings.py`).
- **Effect:** the WALs leave that service, but each new pair has a volume on it. `status --check` passes while the mirror has one copy.
  The restarted controller cannot serve, and `open-gate` changes nothing.
- **Cause:** `RemoteVolumeManager.probeNode` judges a service only by its listing. `PairCreation.createVolume` passes no avoided services,
  and adopts a volume without reading it.
- **Runs:** 2 of 2. The control, whose service fails its listings too, passes.

## services-4: a restore waits 135 s for a service that has no volume of the current mirror

- **Promise:** C11, a restore waits only for the bucket and the mirror. It completes and loses nothing.
- **Trigger:** one of two services is down, the mirror has left it, and the controller's disk is lost (`restore_without_a_service.py`).
- **Effect:** `quorum restore` takes 151 s instead of 12 s.
- **Cause:** `MirrorRestore.startGeneration` creates its pair without a listing, so `NodeSelector` takes every service for available.
  Tokens 0 and 2 wait for the dead one, and `PairCreation` starts token 3 after 45 + 90 s.
- **Runs:** once with two services, and once with three, where token 2 won after 45 s. The control passes.

## services-5: after a kill of the fleet, concurrent takeovers exceed the limit together

`8f42828f` has this bug too.

- **Promise:** M11.
- **Trigger:** seven brokers are killed and started together on a loaded host (`STOP_SIGNAL=SIGKILL restart_after_graceful_stop.py`).
- **Effect:** one broker leads 2,750 to 3,500 of 3,500 partitions; the limit is 1,000.
- **Likely cause, by reading:** `TakeoverPlanner.getExpectedLoad` omits `BeginHandoffs` commands that are still pending. If a commit takes
  over `RETRY_INTERVAL_MS` (100 ms), the next plan gives the same free count to other sources.
- **Runs:** 3 of 3, one with `VOLUME_LATENCY_US=80000`. `8f42828f` reached 1,500 and 2,000; its run with that latency ended before the takeovers did.
  No run was on an idle host.

## The changed test

`NodeSelectorTest.leavesTheZoneOnlyIfItHasNoUsableNode` is as strict as before. It has the same inputs and three exact comparisons.
The changed one, `{0, 0, 12, 12}`, forbids avoided nodes and still requires an even spread. The old value required the bug.
No case of that class covers the spread when every node is avoided, or avoidance without zones.

## What held

- The original scripts of operator-9, operator-10 (fleet-5), fleet-4, fleet-6 and fleet-11, and on Ceph those of fleet-1 and fleet-2, once each.
- `random_faults.py`: 12 kills and pauses of three services, each beside a fault of a broker or the leader, and then a restore.
  All 58,522 acknowledged records kept their offsets and order, and no volume leaked.
- `audit_after_a_race.py`: `MirrorAuditor` deleted only the volume that lost a restore's race, and a second restore lost nothing.
- `drain_without_volume.py`: a draining writer gave up its unreadable WAL, `drain` did not report success, and every record was read after the service's return.
  Its progress line says "which needs the object store" while it waits for the volume.
- By reading, no caller of `listVolumes` takes an omission for a loss, and the brokers' callers of `runQuery` handle a failed query.

## Leads

- A draining writer's `FenceBroker` discards the caches of all its WALs. One may be the only copy of a lost volume during an object store outage.
- `VolumePlanner.chooseStandbyHost` counts the attachments of released volumes on a dead service, which cannot be detached.
- `WalManager.onWalFailed` also avoids a service for a broker's own fault. Once all services are avoided, a slow one gets WALs again.
- Each retired mirror volume on a dead service lists all services twice a second, which uses their API rate.
- Not run: an upgrade during a mirror race, races in a fixed device pool, and a query that the leader keeps rejecting.
