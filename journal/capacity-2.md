# capacity-2: coordinators stay offline although the state ring has room for them

**Found by** the independent check of the capacity fixes. One of two brokers with nearly full state rings was killed, and its 25
empty partitions of `__consumer_offsets` stayed offline.

**Cause.** They shared a transfer with 2 MiB of user partitions, which the target refused as a whole.

**Fix.** In a takeover, the coordinators' partitions have transfers of their own.

**Cost.** One more transfer for each target.

**Limits.** With too few survivors, one takeover's user partitions can fill the ring before the coordinators of a later one arrive.

**Tests.** `StateCapacityTest.servesTheCoordinatorsOnASurvivorWhoseStateRingHoldsLittleElse`, and
`findings/capacity/full-state-ring-leaves-coordinators-offline`.

`StateCapacityTest.servesTheCoordinatorsAfterAnEarlierTakeoverHasFilledTheStateRing` shows a remaining case, and is expected to fail.
