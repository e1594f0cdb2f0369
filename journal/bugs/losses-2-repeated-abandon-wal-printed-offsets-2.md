# losses-2: a repeated `abandon-wal` printed offsets that were 2^30 too high

**Found by** the independent check of the fix of [bucket-5](bucket-5-lossy-restore-reused-offsets-followed-abandon.md), after the first command had timed out.

**Cause.** The command added 2^30 to the tail's start, which the recoverer's upload had raised.

**Fix.** It prints the recorded range, if there is one.

**Tests.** `AbandonWalCommandTest.namesTheRecordedRangeAfterTheRecovererHasUploadedIt` and `findings/losses/repeated_abandon_names_wrong_offset.py`.
