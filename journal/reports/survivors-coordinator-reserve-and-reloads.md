# Check of the coordinators' reserve and the reload probe

This test tried to break 357a3a85, the fix of capacity-2, capacity-4 and capacity-5. It found no lost or changed record or offset.
The scripts are in `findings/survivors`. All three finds use `wal.capacity.bytes=64MiB`; the default WAL was not tested.

## survivors-1: a survivor's backlog blocks a takeover

- **Promise:** M2 and H20: a takeover neither waits for the object store nor depends on the backlog.
- **Trigger:** two brokers each have about 45% of the state that one accepts. In an object store outage, one accepts 16 small records
  for each of its 15,000 partitions. The other is killed.
- **Effect:** 3,308 partitions stay offline until the outage ends. `status` has no warning about the state, before or after the kill.
- **Cause:** `Checkpointer.storeSnapshots` counts the run lists of records that are not uploaded: 0.7 MB here, and up to 1/8 of the ring.
  `StateUsage` and `StateRingCapacity` omit them, so no limit leaves room for them. They take about 6 bytes for each partition and segment.
- **Runs:** `backlog-blocks-takeover`, 2 of 2; the control passed. The parent commit fails too.

## survivors-2: a backlog disables the coordinators' reserve

- **Promise:** M17 (coordinators first), M2 and H20. The fix of capacity-2 is incomplete. Its known issue requires groups above the
  reserve, and this cluster has one committed offset.
- **Trigger:** a first takeover fills two survivors. In an object store outage, one accepts records until its state is 100 to 160 KB
  above the third of its ring. The reserve is 350 KB. The other survivor is killed.
- **Effect:** 25 partitions of `__consumer_offsets` stay offline until the outage ends, 43 s in the test. In one exploratory run without an outage,
  with a backlog above the reserve, they were offline for 30 s, until the next upload.
- **Cause:** `computeCoordinatorReserveBytes` returns at most the internal partitions' own size. Once the other state alone exceeds the
  third, the excess is always larger, so even an empty coordinator is refused. A transfer of only internal partitions needs a rule
  that ignores the user partitions' excess.
- **Runs:** `backlog-disables-coordinator-reserve`, 2 of 2; the control passed.

## survivors-3: a survivor that uses the reserve retires its WAL repeatedly

- **Promise:** none by number, since no request took 5 s. It is a regression, and the cost in `journal/bugs/capacity-2-coordinators-stay-offline-although-state-ring.md` is too low: that table
  has the first retirement at 64 MB/s of commits.
- **Trigger:** two brokers have 2.6 MB of offsets each, and one is killed. A client overwrites offsets at 1.3 MB/s, beside about 9,000
  one-record batches per second on 5,300 partitions.
- **Effect:** two or three retirements in 40 s ("The partition state exceeds the state ring"), each a takeover of all the survivor's partitions.
  With four committing clients and twice the partitions, one run had eight in 30 s. One run with commits alone had one, at 3.4 MB/s.
- **Cause:** by the code, appends continue until 5/8 of the ring is used, and the rest must hold the rotation's remaining snapshots. The ring
  is freed in whole segments of 1/8, so that rest can be 2/8. The reserve and the run lists make the snapshots larger.
- **Runs:** `reserve-exhausts-state-ring`, 2 of 2. The control and the parent commit had no retirement. The parent keeps partitions
  offline instead, and retired one WAL in an exploratory run at a higher commit rate.

## The changed tests

`StateCapacityTest` is as strict as before, by reading. Three tests lose `@ExpectedFailure`. Two of them are otherwise unchanged. The body of the third
moves to two helper methods, with the same 10,000 bytes, timing and assertions. Each remaining case has a new test that is expected to fail.

## What held

| Script | Result |
|---|---|
| `reload-after-volume-faults`, one run | Two stalled volumes did not block the third reload. After 8 s of read errors, both were reloaded and none was reported as corrupt. All 6,079 records were right |
| `reserve-exhausts-state-ring` | All acknowledged offsets and the idempotent producer's records survived the retirements and a kill |

## Untried leads

- The retirements of survivors-3 in an object store outage, where each retired WAL keeps its volume attached (fleet-11).
- Known producers' transactions can take the user partitions' state above the third without a backlog. That may cause survivors-2 without an outage.
- A sole survivor whose state has grown beyond 17/48 and whose WAL is then retired may lose partitions that it was serving.
