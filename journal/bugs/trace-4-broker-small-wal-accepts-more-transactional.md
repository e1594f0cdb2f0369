# trace-4: a broker with a small WAL accepts more transactional ids than it can recover

**Found by** the independent test that traced earlier leads. One broker with a WAL of 128 MiB accepted 80,000 ids, and five partitions of
`__transaction_state` stayed offline after its restart.

**Cause.** The ids' limit did not depend on the WAL. See [fleet-3](fleet-3-capacity-ignores-wal-state-ring.md).

**Fix.** New ids get at most a sixth of the state ring, and less if other state needs the room. A broker's partitions of
`__transaction_state` share that evenly. Known ids keep working.

**Cost.** A broker with such a WAL admits about 36,000 recently used ids. With the default WAL, the limit matters only beside
about 250 MiB of other state.

**Tests.** `TransactionShardTest.refusesNewIdsBeyondTheRoomInTheStateRingButServesKnownOnes`, and `findings/trace/transactional-ids-exceed-wal.py`.
