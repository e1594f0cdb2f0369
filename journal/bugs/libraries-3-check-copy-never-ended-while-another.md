# libraries-3: `check-copy` never ended while another topic was mirrored

**Found by** the independent check of the migration guide.

**Cause.** It waited until MirrorMaker's offsets topic was idle.

**Fix.** It reads for at most 20 s. An older offset can only make it fail.

**Test.** `findings/libraries/check-copy`, outside CI, because it downloads MirrorMaker.
