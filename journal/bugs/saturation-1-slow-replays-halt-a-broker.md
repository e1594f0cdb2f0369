# saturation-1: Slow replaying consumers halt a broker

**State:** fixed.
**Test:** `DirectMemoryTest`, `UnsentResponseTest.sendsOneBatchAtATimeThatDoesNotFit`

**Found by** a tester of `d57fd0fe`. 4,000 consumers that read batches of 900 KB at 100 KB/s held 1,819 MiB of unsent responses against a budget of 256, and the broker ran out of direct memory.

**Cause.** A first batch above the limits needed no memory, on the assumption that it is in the hot cache. A cold result's charge ended when it was queued, while the socket retained it.

**Fix.** Every unsent byte is charged, and a batch above the connection's window waits for memory. One batch at a time may exceed the budget. See [the plan](../decisions/direct-memory-plan.md).
ShareFetch had [the same exemption](connectors-4-share-fetch-responses-exhaust-direct-memory.md).

**Script.** `saturation/slow-replay-ends-broker.py` of the bug reports: held in 2 of 2 runs on 8 cores, and in another with homed consumers. Unsent responses peaked at 252 MiB, and direct memory at 3,231 of 3,744 MiB.
