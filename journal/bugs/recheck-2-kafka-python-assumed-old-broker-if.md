# recheck-2: kafka-python assumed an old broker if an isolation ended during its probes

**Found by** the independent check of the fix of [owners-1](owners-1-isolated-broker-made-kafka-python-take.md). About one in ten producers that started around the end of a cut never sent.

**Cause.** After a refused ApiVersions, kafka-python tries version 0 of four other requests, each on a new connection. The first answer sets its version.

**Fix.** For 5 s after its last refusal, `StaleViewGuard` also closes a connection that sends version 0 of a guarded request without ApiVersions.

**Cost.** A client that really uses those versions reconnects for 5 s longer.

**Test.** `StaleViewGuardTest`.
