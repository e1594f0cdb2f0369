# public-2: a consumer silently crosses records that were deleted before their copy

**State:** fixed.
**Test:** `LinkFailureTest.offsetsThatWereDeletedBeforeTheirCopyStayHiddenUntilTheLogStartsAfterThem`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** With `auto.offset.reset=error`, offset 60 followed offset 9.

**Cause.** The gap was visible at once, and the log's start followed a second later.

**Fix.** The gap's WAL entry has a flag. The high watermark stays before it until the log's start has passed it, which the owner requests and logs.

**Script.** `public/consumer-crosses-deleted-range` of the bug reports held in 3 of 3 runs.
