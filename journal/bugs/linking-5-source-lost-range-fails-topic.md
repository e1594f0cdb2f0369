# linking-5: a Tidelog source's lost range makes its topic uncopyable

**State:** open.
**Test:** `LinkFailureTest.copiesTheRecordsBehindALostRangeOfTheSource`, an expected failure

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** The source has run `abandon-wal` or a lossy restore. The topic becomes `FAILED` at that range, and so does a new copy.

**Cause.** The source answers `OFFSET_OUT_OF_RANGE` there, and the link takes that for a truncation.

**Why it is open.** The source could serve the range's empty batch to a link. The copy's consumers would then cross it without the error that the source's get,
which trades a visible failure for a silent skip. The copy needs a lost range of its own for that, so a new command, and `reading-1` must tell the two kinds apart.

**To avoid it,** delete the source's records up to the range's end, or use `--start-at-end`.
