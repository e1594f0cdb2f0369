# Offset commits starve while a WAL's link is saturated

**State:** fixed.

**Test:** `SpanningFrameTest.keepsAReserveAmongTheUnconfirmedSegments`.

**Found by** [the whole day on separate machines](../runs/whole-day-0.4.0.md). A Java group completed no commit for 229 s, while its coordinator's broker acknowledged 45 MB/s.

**Cause,** by reading. A WAL may have only a few unconfirmed segments. Each confirmation let the queued Produce requests fill them again in the same
task. The group coordinator retries from its own thread, so it always found them full. The coordinators' reserve covered only the ring's space.

**Fix.** One more segment may be unconfirmed, and only coordinators may use it. Producers keep their window. Recovery does not depend on its size.
