# digests-3: repeated moves in an object store outage stop all producers

**Found by** the independent check of the fix of [rotation-2](rotation-2.md). The fix of [survivors-1](survivors-1.md) caused it: the script passes before that.
With a WAL of 64 MiB, two brokers exchanged 30,000 written partitions four times, and their producers waited at 10% of the WAL.

**Cause.** Each sealed tail counts against the backlog's share of the state ring until it is uploaded.

**Not fixed.** [digests-1](digests-1.md) says why the change stays. Refusing such moves instead was not tried.

**Test.** It shares the expected failure of rotation-2. Its script is `findings/digests/moves-stop-producers`.
