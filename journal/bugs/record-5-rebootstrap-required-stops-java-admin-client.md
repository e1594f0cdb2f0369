# record-5: `REBOOTSTRAP_REQUIRED` stops a Java Admin client's metadata updates

**Found by** the independent test that recorded clients' requests, and by that of the clients (as clients-5). With `metadata.recovery.strategy=none`,
calls timed out for good after a host had been frozen.

**Cause.** The error is meant for producers, but Admin connections got it too. That client then waits for a rebootstrap, which its setting forbids.

**Fix.** The error needs a request that names an affected topic, and the Admin client's own refresh names none. [record-2](record-2-rebootstrap-required-stops-java-producer-whose.md) has the design and the test.

**Cost.** An Admin call that is in flight to the frozen broker now waits for its timeout with the default strategy too (by reading).
