# Check of the state ring's reserve for rotations

This test tried to break 04901632, the fix of survivors-1 and survivors-3. It found no lost or changed record or offset.
The scripts are in `findings/rotation`. All use `wal.capacity.bytes=64MiB`; the default WAL was not tested.

## rotation-1: sealed tails and run lists together exhaust the state ring

- **Promise:** H20 and W11: in an object store outage, producers continue until a WAL is full.
- **Trigger:** two brokers have state that just fits on one. In an outage, they exchange 10,600 written partitions four times, and one is killed.
  The survivor takes over all partitions, and then accepts small records for 35 to 60 s.
- **Effect:** appends slow down with each rotation, to a latency of 2.5 to 5.6 s. The survivor then retires its WAL, whose data ring is about 60% full.
  If new producers have meanwhile added 128 KB of state, the next WAL refuses partitions that the broker was serving: 16 to 2,162 were
  offline 10 s later. They were served after a restart with a second broker.
- **Cause:** the backlog's eighth of the ring is granted twice. `Checkpointer.exceedsStateLimit` exempts up to an eighth of sealed tails and run lists.
  `WalAppender.trimSegments` then lets the run lists alone grow to an eighth, since it sums `getRunListSizeBytes` and not
  `getBacklogStateBytes`. The snapshots exceed half of the ring, so no rotation can finish. The partitions go offline because producers
  have a minimum share beyond the third, and a new WAL accepts only the third.
- **Caused by the fix:** yes, in this order of events. The parent commit refuses part of the takeover instead, which is survivors-1, and the script exits with 2.
- **Runs:** `sealed-tails-exhaust-state-ring`, 5 of 5 with a retirement; all four with the new producers had offline partitions. Three runs verified
  the data, and two ended at an error in the script. The control passed.

## rotation-2: the run lists' fixed size stops producers long before the WAL is full

- **Promise:** H20 and W11. `journal/bugs/survivors-1-survivor-backlog-blocks-takeover.md` records this cost as about five segments; it was eight of 23 here.
- **Trigger:** in an outage, a broker with 30,000 partitions receives batches of 118 bytes on all of them.
- **Effect:** producers stop at 60% of the WAL, after 227,000 records. `status` does not report `WAL_NEARLY_FULL`. With 60,000 partitions
  and batches of 165 bytes, they stop at 36%.
- **Cause:** the 32 bytes for each written partition take 46% of the run lists' budget, or 92% with 60,000 partitions.
- **Caused by the fix:** yes. The parent commit accepts 363,000 records, up to 96%. With 60,000 partitions it retires its WAL instead.
- **Runs:** `run-lists-stop-appends-early`, 2 of 2 at each size; the control passed.

## What held

| Script | Result |
|---|---|
| `mixed-releases-under-faults`, two runs, one with `volume.reservations.enforced=false` | 33 kills, pauses, drains, moves and full restarts between both releases, over 2,000 rotations and 35 recoveries, 16 of them by followers. All 408,200 records and all offsets were right, and no ring was exhausted |
| The same, second run | 24 calls of `inspect-wal --verify` from either release passed on live WALs. Four named a WAL that had just been deleted |
| `sealed-tails-exhaust-state-ring` | `inspect-wal --verify` passed on an exhausted ring. After a kill, this release and the previous one (`ROLLBACK=1`) served all partitions, with the right offsets and the idempotent producer's records |
| `large-coordinator-moves`, one run | Six quick moves of a partition with 2 MB of offsets, and a kill, paused commits for at most 0.5 s |
| The three scripts of survivors-1 to survivors-3, one run each | They pass. [survivors-2](../bugs/survivors-2-backlog-kept-coordinators-offline-despite-reserve.md) has a corrected precondition, with which the parent commit still fails |

## Untried leads

- Moves after the run lists are full add sealed tails, and handoffs into the freed third are then refused, although `status` omits those tails.
- Any retirement of a sole survivor's WAL, such as after a volume error, should take partitions offline as in rotation-1 once its state exceeds the third.
- While the run lists are full, `Flusher` treats the WAL as inactive, so a flush that `flush.bytes` makes due may wait up to 2 s.
- Damaged markers and torn state frames on a full ring.
