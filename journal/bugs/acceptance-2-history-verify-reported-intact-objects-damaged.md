# acceptance-2: `history verify` reported intact objects as damaged

**Found by** the independent record of the core, with 3% of the object store's responses damaged or refused after an erasure.

**Cause.** Blocks had four attempts, but the header of a rewritten object and the position of a footer had one. A damaged magic number or hole count also looks like an object without a header, or a truncated one.

**Fix.** `BlockReader` retries all these reads, and a header that exceeds its object counts as corrupt, which is retried too. The verification and the repair take an object for dense only after four reads, and the repair reads the footer with that layout.

**Cost.** `history repair` makes two more small GETs for each object that it examines.

**Tests.** `ErasureTest.verifiesARewrittenObjectAlthoughResponsesAreDamaged`, which failed before the fix, and `findings/acceptance/verify_reports_intact_objects.py`.
