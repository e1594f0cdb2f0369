# capacity-2: coordinators stay offline although the state ring has room for them

**Found by** the independent check of the capacity fixes. One of two brokers with nearly full state rings was killed, and its 25
empty partitions of `__consumer_offsets` stayed offline.

**Cause.** They shared a transfer with 2 MiB of user partitions, which the target refused as a whole.

**Fix.** In a takeover, the coordinators' partitions have transfers of their own.

**Cost.** One more transfer for each target.

**Tests.** `StateCapacityTest.servesTheCoordinatorsOnASurvivorWhoseStateRingHoldsLittleElse`, and
`findings/capacity/full-state-ring-leaves-coordinators-offline`.

## After an earlier takeover

**Found by** reading. With too few survivors, one takeover's user partitions filled the ring before the coordinators of a later one arrived.

**Cause.** Both kinds of partition had the same limit, a third of the ring.

**Fix.** In a takeover, the internal partitions' state does not count against that third, up to 1/48 of the ring: 21 MiB with the
default WAL (`Checkpointer`). User partitions alone and planned moves still stop at the third, so they cannot use this reserve.

**Cost.** A survivor that uses the reserve has less room for a rotation. If its ring fills during one, it retires its WAL, and its
partitions are taken over. The table gives the first simulated rate of writes to `__consumer_offsets` at which that happened, of 1,
8, 16, 32, 64, 128 and 512 MB/s. The state was in 50 internal partitions.

| State, as a share of the ring | WAL of 64 MiB | WAL of 512 MiB |
|---|---|---|
| 16/48, the limit without the reserve | 64 MB/s | None |
| 17/48, with the whole reserve | 64 MB/s | 512 MB/s |
| 18/48 | 1 MB/s | 512 MB/s |

**What remains.** Coordinators can still stay offline if their state and that of the survivor's own exceed the reserve. The last row rules out
a larger one. A reserve below the third would keep user partitions offline in every takeover that nearly fills the ring, for a second failure
that may not come. To make room afterwards, a broker would have to take a served partition offline, for which there is no command.

**Tests.** `StateCapacityTest.servesTheCoordinatorsAfterAnEarlierTakeoverHasFilledTheStateRing` and `keepsTheCoordinatorsReserveOfTheStateRingForATakeover`.
`servesACoordinatorAboveTheReserveAfterAnEarlierTakeoverHasFilledTheStateRing` shows the remaining case, and is expected to fail.
