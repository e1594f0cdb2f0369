# webconsole-4: the console counted the gap of a forced promotion as records

**State:** fixed.

**Test:** `OffsetRangeTest`.

**Found by** the tester of the console.

**Effect.** 66,032 records showed as 34 billion, with as much lag, and the dialog of the latest records was empty.

**Cause.** The console skipped only lost ranges, not the 2^34 offsets that a forced promotion skips.

**Fix.** The gap counts like a lost range, and the latest records are taken from before either.

The charts now also say that they omit readers and what links copy (webconsole-2 and -3), and the dialog that it includes aborted records (webconsole-6).
That traffic is still not counted, and those records are still not marked.
