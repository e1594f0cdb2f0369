# differential-names: the comparison with Kafka depended on the time of its run

**State:** fixed. A defect of the test.

**Test:** `DifferentialTest`.

**Found by** a CI run: a new topic had leader epoch 2, where the known difference allows only 1.

**Cause.** The controllers remember deleted topics by a 16-bit hash of the name, and a collision raises a new topic's first leader epoch, which is harmless.
The test's names contained the time, so two of its 174 topics could collide.

**Fix.** The names depend only on the seed. The requests, the seeds and the allowed differences are unchanged.
