# frameworks-2: `check-copy` took a timeout for the end of a partition

**Found by** the independent test of frameworks. With 100 of 200 records copied and Kafka paused for 15 s, the guide's check succeeded.

**Cause.** The console consumer exits with 0 and no output after `--timeout-ms`, whatever the reason.

**Fix.** The consumer runs in a temporary group, and the check requires its committed positions to equal the end offsets. An open transaction
also stops it before the end, so the separate check for those is gone.

**Test.** `findings/frameworks/check-copy-timeout.py`. It takes several minutes and downloads MirrorMaker, so CI does not run it.
