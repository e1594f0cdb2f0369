# J18: an `OutOfMemoryError` escapes the boundary around a recovered WAL

**State:** open. Partly fixed.
**Expected-to-fail test:** `StateCapacityTest.keepsRunningWithoutDirectMemoryForTheStateOfAnAppend`

**Found by** reading the code. [core-6](core-6-one-consumer-large-batches-ends-brokers.md) and [fleet-10](fleet-10-large-wal-recoverer-ends-outofmemoryerror.md) then showed recoverers that ended in turn.

**Cause.** The boundary caught only `RuntimeException`, and the recovered tails were adopted outside it. The target of a handoff
allocated the producers' direct memory without a catch. A recovery kept all state records on the heap until it had read the last.

**Fix.**

- After a lack of direct memory, the recoverer drops the WAL's tails and recovers it again. It does not report corruption, which
  would invite `abandon-wal`. Closing the WAL was tried first, but the controller never reassigns a WAL to its only possible recoverer.
- A target refuses a handoff whose state it cannot allocate, and frees the state of every refused handoff at once.
- A full heap ends the process and cannot be caught, so the heap is bounded instead: segments by the budgets of core-6, and queued state
  records to 32 MiB.

An exception in a broker's own WAL still halts it. Its state may then be half updated, and a standby recovers it from the volume.

**Limit.** Producer state is bounded by the WAL's size, not by `memory.bytes`. A survivor with the smallest budget took over with 341 MiB of
state and a full hot cache, and used 672 of its 744 MiB of direct memory. More load beside that could still halt it.

**Test.** `WalContainmentTest.repeatsARecoveryThatRanOutOfDirectMemory`. The refusal in a handoff and the limit of queued records have
no test of their own. The run above recovered 96 MB of state records.

Since [the plan of direct memory](../decisions/direct-memory-plan.md), the caches yield to that state, and an append without a segment waits
(`StateCapacityTest.keepsRunningWithoutDirectMemoryForASegmentOfItsOwnWal`). The log's other allocations have a sixteenth of the direct memory, and their failure still halts the broker.
