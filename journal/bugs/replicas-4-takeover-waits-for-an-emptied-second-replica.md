# A takeover waited forever to attach the emptied one of two replicas

**State:** fixed.

**Test:** Seed 230 of `SimulationTest`, which failed before. No directed test pins it, so a change of timing can move the case to another seed.

**Trigger.** A WAL has two replicas, because a service was down at its creation. One of the two returns empty, and no surviving broker still has
that volume attached. Nothing was lost, but the WAL's partitions stayed offline until `declare-lost`.

**Cause.** A recoverer had to attach a write quorum, which is both replicas, and a missing volume cannot be attached.

**Fix.** A revoked WAL needs a read quorum of attachments. That differs only for two replicas. The recovery's own rules are unchanged: it still needs
the other service's answer, and prefers a broker that has both.
